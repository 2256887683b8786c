# Watermark quorums, and which ledger is the task's

## Problem

Five faults of release 0.2.0, each reproduced by a test before its fix:

1. A receipt waited for two replicas, and a node compared the ledger with any two. After a restore, the other two denied the receipt.
2. When both holders lost their state together with the storage, 1,001 receipts gave a published round of 1,000.
3. A node repeated that comparison only after a second's gap in its reads. A faster restore gave `no_receipt` and `outcome_pending` in
   error. A slow ledger made every read a gap, and with one paused replica lookups then failed after 10 s.
4. Aggregators on two ledgers took each other's watermarks for a loss, and aborted every round.
5. A restore silently lost revocations and model assignments.

## Quorums

| Written, asked | Verdict |
|---|---|
| 2, 3 | Keeps intake with two replicas down. But the sets share one replica, which may lose its state. Fault 2 stays. |
| 3, 2 | Enough only if an empty replica always adopts the watermark. It does not if it acknowledged, lost its disk and caught up before the other two stored it, or if a forked log's watermark is higher. |
| **3, 3** | Chosen. The sets share two replicas, so one loss needs no argument about catch-up. |

The price: intake pauses with two replicas down, when results pause anyway, and a receipt waits for the third fastest replica.
That latency was not measured. At full load, 0.2.0 gave every on-time device a receipt while two replicas were paused across two deadlines; now the round waits.
`outcome_pending` still asks two, because an outcome is relayed to three and devices poll for it during just such an outage.

## Restores of any duration

A probe every 2 s leaves a window, and a status call per request would let lookups load the replicas. So a request waits for a comparison that began
after it. One runs at a time, at most every 50 ms, and only while a request waits. It returns with the first three replies, so a paused replica adds nothing.

## Ledger identity

| Option | Verdict |
|---|---|
| A random id in the ledger | A copy has the same id. Not built. |
| Any ledger that is behind waits for the operator | A current copy is not behind, and races the original. Every etcd restore would need a command. Not built. |
| A generation that each start raises | A node on a wrong ledger would take the task over. Not built. |
| The configured path or endpoints | Changes with a rename, a container's mount or a new etcd member. Not built. |
| **The storage's identity, held by the replicas** | Chosen: the SQLite file's inode and birth time, or etcd's cluster id and the key prefix. |

The ledger does not store its identity, so a recovery, after which the replicas hold no valid mark, needs no further step.
I first assumed that restoring an etcd snapshot keeps the cluster id. It does only with the original `--initial-cluster-token`, which the manual had left out.

## Revocations and models

A copy in the stores is lost when `storage/` is restored as a whole. Models fit in the mark (at most 73 of 40 bytes), so they are written back.
A million revocations do not fit, so the mark counts the commands, and a ledger that lacks one takes no upload. `onesum restore` refuses it too, unless
a backup has them or the operator accepts the loss.

## Receipt key rotation

A node cannot tell a watermark under a key that it lacks from a forgery. It now reads the ledger before it replaces any watermark that its log does not
cover, which suffices for an intact ledger. Never replacing one was rejected: a forgery that two replicas adopt would halt the round. For a restore during
the rotation, the procedure restarts the aggregators before the new key is active.
