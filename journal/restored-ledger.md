# Detecting a restored ledger

## Problem

A ledger restored from a backup is consistent, only old. If it lost a batch, the aggregators would publish
a valid sum that omits receipted devices, which breaks the first promise silently.

## Options

1. An operator command after each restore, which aborts every round that could have been open (up to
   eight, the descriptor lookahead). It is unsafe when forgotten, and aborts rounds that lost nothing.
2. Infer the loss from the checkpoints. A lost batch usually leaves a pointer to a deleted checkpoint. But
   a process's first batch leaves only an orphan checkpoint, which looks exactly like a crash before the
   commit, and deletion is best effort.
3. Ask the enclave, which is fed during the round. It keeps entries only in memory, and is allowed to be down.
4. Store a watermark (round, member count, Merkle root) in the blob stores before signing a receipt.

## Choice

4. It is automatic and exact: a round aborts if and only if its log lacks something that a receipt or
a release may have covered. It costs one 49-byte fsynced write per batch. The watermark is raised in the one function
that signs receipts, so a node that answers a lookup for another node's batch is covered too.

A second watermark marks each close. Without it, a restored ledger could reopen a round whose outcome
already has votes, and receipt devices that this outcome omits.

## When the stores are lost too

Then only the enclave is ahead. At first its outcome was adopted and the next round reopened without its receipted
members; an empty ledger instead waited forever for the announcement of round 1. The first fix was option 1, inside
`onesum restore`. It failed for option 1's reason: a supervisor restarts the aggregators before anyone runs a command.
Now each aggregator compares its probes of the replicas with the ledger, and on a proven loss stores a watermark that no
log extends for each of the next eight rounds. A check at start-up alone was rejected, because a node must be able to
start while the enclave is down.

Two gaps remain. Until a replica has answered a probe, an old ledger's open round takes uploads, although its outcome
already exists. And if ledger and stores return to a state after the latest outcome, nothing durable is ahead of them.

## The watermarks move to the replicas

I had rated those two gaps as rare, and was wrong. On one host the ledger and all stores are in one directory, so restoring both
is the ordinary restore. With f86b687, 1,005 receipts and a restore gave a published round of 1,000. With a release already voted
for, the same restore halted the task for good.

| Option | Verdict |
|---|---|
| Seal the replicas' feeding progress at each probe | Leaves the receipts of the last 2 s uncovered. Not built. |
| Receipts wait until two replicas have been fed the entry | The replicas would vouch for real entries. But they accumulate only two rounds, and one that restarts must first replay the round: 4 s at 28,000 members. Not built. |
| A replica keeps the watermark with the highest count | A node that was paused before the backup sees no rewind, grows the restored log past the old count, and erases the evidence. Not built. |
| **A compare-and-swap register per round** | Chosen. A node replaces only what its own log extends. With several writers a swap usually takes two calls. |

Three details came from writing down the argument.

- **A check before the decision is not enough.** A process from before the restore can still get two acknowledgements after the
  finalizer has looked. So the finalizer *writes* a final watermark to three replicas, and the one replica in both sets orders the two.
  The same write makes a restored ledger notice a release that it lost, and keeps a starting node from signing for a finished round.
- **One replica's word must be believed,** since two of four and three of four may share only one. A faulty replica could then abort
  any round, so a watermark is signed with the receipt key.
- **A checkpoint is deleted only after a watermark covers its successor,** and a round's last ones only after the replicas hold its
  outcome. Otherwise a restored ledger could lose no receipt and still name a checkpoint that is gone, which needs an operator.

The blind abort of eight rounds is gone: a round is aborted only if a watermark shows a loss. The price is that intake needs two
replicas, where it needed none.

## What 200,000 seeds added

Six seeds of protocol version 2 failed, all with a restore under running aggregators.

- **Three halted.** A node had written a checkpoint, the ledger and the stores were restored to a moment that lost nothing else, and its append then
  applied. Once a commit has taken as long as a restore, the node now lists the checkpoint, and writes it again if it is gone. Doing that only
  after the append fixed two seeds; in the third the node exited 2 ms later. So it also precedes each attempt. Aborting whenever all stores
  lack a checkpoint would also cover an append that is in flight across the restore while its writer dies, but two unmounted disks would then cost a round that could have been published.
- **Three were a wrong check.** The restore lost a model assignment, a phone got `wrong_model`, and the trainer's retry then assigned that model again. The
  answer was true when it was given. The check now excuses it only for that model, from the restore to the end of the trainer's call.
  A second reader confirmed the three traces, and narrowed a first version that excused the whole call and any model.

The next run of all 200,000 seeds, at c9aceb6, had no failure. It used the first version of that check; the six seeds also pass the narrowed one.
