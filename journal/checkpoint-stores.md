# Checkpoints apart from the archive

## Problem

One majority store held every blob. A checkpoint already had only two copies, but nothing recorded where. So each commit listed its directory
at every store and deleted its predecessor at every store: `2 + 2n` requests for `n` stores. Repair copied a checkpoint that stayed
for 2 s, and every result, to all `n`. The list of stores was in each aggregator's file, so changing it took a restart of all.
128 aggregators write 3.9 GB/s of checkpoints (computed), which needs at least 12 machines with links of 350 MB/s.

## Choice

Every store holds checkpoints, and the first 1, 3 or 5 are also the archive.

| Requests for one commit | Before | Now |
|---|---|---|
| Write | 2 | 2 |
| Check for a restore | `n` listings | 1 |
| Delete the previous one | `n` | 2, or 3 after a hedge |

A test counts them at nine stores. A probe covers the archive and three other stores in rotation, so it does not grow with `n` either.

The batch record names the two holders by id, not by URL, since aggregators may reach one store at different URLs. They are only a hint:
a read goes on through all stores in rendezvous order. That one rule finds the checkpoints of 0.2.0, a copy that a repair wrote, and one that
was written again after a restore, so no record is ever rewritten.

Maintenance checks each checkpoint that has stayed current for 2 s, with one small request to each holder. A busy node's checkpoint is never checked,
because its next commit replaces it sooner.

## Changing the stores

| Option | Why not, or why |
|---|---|
| Reload each aggregator's file | The operator must copy it to 128 machines, and nothing tells a removal when all have it |
| Results on every store | A 76 MB member list to 16 stores takes the finalizer's link 3.5 s (computed) |
| Results on 3 of `n` by rendezvous hashing | A listing then needs all but one store, and each change of the stores moves results |
| A fixed archive, and only the other stores change | The simplest, but the first three stores could never be retired |
| **One ledger record of changes; the archive is the first stores that remain** | Every node watches it already |

A removal marks the store as draining, which adds its successor to the archive. It then repairs, and drops the store. Each step changes
the archive by one member, so a write by a node that is a step behind still meets every later read. The price is a majority of three of four
stores meanwhile. If the draining store is lost, that is all of the other three.

The record is lost with the ledger, and the aggregators then use the stores in their files. Nothing is deleted as a result, but the operator
must list the current stores there.

## Reads of a new result

Reads started at the store that the blob's digest selected. That is right for checkpoints and wrong for a result, which every node wants at once: all of them
asked the same store. Each process now draws its first store. A node also keeps the members of its own log of the round for proofs, if their root is the
certified one. 128 downloads of a 76 MB list would have taken five stores 5.6 s (computed).
