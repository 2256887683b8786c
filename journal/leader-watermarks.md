# One writer of watermarks

## Problem

Every node swapped the watermark at all four replicas after each of its commits. A swap that wins costs the replica three syncs, and with 48 nodes
85 to 90% lost to another node's.

## How does a follower learn that its batch is covered?

| Option | Verdict |
|---|---|
| It reads the replicas | No writes, but their requests still grow with the nodes. |
| The leader adds it to the clock record | No further transaction, but up to 0.5 s more for each receipt. |
| **The leader writes a coverage record** | One more transaction for each watermark, at most ten a second. |

## Why a receipt may rest on that record

The record says that three replicas have held a watermark with this count and Merkle root. That is the fact on which a node signed before, and no later
event makes it false. So it needs no lease, and two writers cost only lost swaps.

| Case | What happens |
|---|---|
| The ledger is restored | It has a record only together with the batches before it. Those members are in the round's list, or the round is aborted. |
| The restored log grows differently | The replicas hold a watermark that it does not extend, so no node replaces that, and no record follows. |
| A delayed record reaches a restored ledger | Its root does not match the log, and it is ignored. If it matches, it is true. |
| A slow writer overwrites a later record | Each view keeps the greatest extent. |
| The node runs on a copy of the ledger | It writes nothing before its comparison with the replicas has passed. |

The finalizer does not use the record: it stores the final watermark itself. Two new mutations remove the check of the root and the wait for the replicas.

## The fallback

A fixed timeout would start every node at once, and so would a random one of fixed range whenever the replicas are slow. The range is 0.1 s times the node
count, so about ten nodes a second start at any size. That works only because every node covers the whole log, whether or not it has a request waiting.

A consequence that I had not foreseen: the watermark no longer waits for the reply to the append. Two tests held that reply back while they stopped the
replicas, and got a valid receipt. They now stop the replicas before the append applies.

## Measurements

CPU cores of the four launchers together, which also relay every query. The method is that of [commit-pipeline.md](commit-pipeline.md).

| Nodes (runs) | Commits/s, before and after | Before | After |
|---|---|---:|---:|
| 3, with 1,000 values (3; 4) | 38-63; 20 | 0.28-0.37 | 0.12-0.15 |
| 3, with 1,200,000 values (3; 2) | 4; 4 | 0.056-0.070 | 0.060-0.063 |
| 13 (1 each) | 110; 20 | 0.40 | 0.13 |
| 48 (1 each) | 122; 61 | 0.30 | 0.17 |

The longer interval has a share in the first and the last two rows. With four commits a second there is nothing to gain, and the record doubles the commits' transactions.
