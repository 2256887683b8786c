# How the aggregators follow links and joins

## Problem

Up to 12a38e3d, two owners alone made an epoch. One ledger write could therefore hold the finished chain, and a process read it once, at its start.
A link also needs the replicas' signatures, which come minutes or hours after the owners'. A roster change and a genesis must restart no process.
The guarantees for restored ledgers, copies and reverted disks had to stay.

## When does the ledger enter an epoch?

| Option | Verdict |
|---|---|
| When the link is complete | Old aggregators keep deciding while the hosts' administrators permit the recovery. Each decision or join outdates its base, and the replicas then refuse it. |
| At the request, with the first round of the new epoch | The chain has no gap yet, so the retention boundary counts back from round 1,000,000,001, and every result counts as expired. |
| **At the request, but the rounds move only with the link** | Each aggregator restarts the task at once, and then only completes the link. The same write serves a genesis that skips rounds. |

An epoch is therefore identified by the digest of its *proposal*. Two copies of a halted deployment would sign the same proposal, and so get the same cluster id and share
their stores. A recovery's proposal has a nonce for that reason.

While a recovery is pending, the replicas are still in the old epoch, and may be the live replicas of a copy's ledger. The old replicas refused calls of another epoch by
themselves. Now `Links::bind_quorum` fails before any comparison or write of a ledger mark.

## Who goes first, the ledger or the replicas?

The replicas adopt a state first, and the ledger records it afterwards. With the other order, an aggregator would have to give the ledger's state to the replicas, and that
would silently repair replicas that were reverted. A crash between the two steps is harmless, since the pending link is still there, and a replica's state holds the whole chain.

My wrong guess: I expected replicas that were reverted to before a roster change to fail as another chain. Their chain is a prefix of the ledger's, so they counted, and the task
ran without an announcement that verified. The ledger's chain is now a witness at each start, like its certificate.

## The second confirmation of watermarks

[An earlier fix](bugs/two-empty-replicas-hide-restore.md) asked each replica again after a quorum had acknowledged a watermark, since a replica could lose its state in between.
Such a replica now joins in a later log epoch, and catches up only from peers that have entered that log epoch, and so acknowledge nothing in the earlier one.

| Option | Round trips before a receipt | Code |
|---|---|---|
| Keep the confirmation, for four and six replicas | 2 | A search over 15 subsets |
| **Count acknowledgements within one log epoch** | 1 | A comparison of two numbers |

Ledger marks use the same rule. I did not time the change by itself.

## The base of a recovery

Owners could once sign an epoch from nothing, and every earlier certificate still verified under the trust file. Now a certificate needs its link, and a recovery needs a
certified state. I first kept that state only in the ledger and in backups. Two tests on real processes showed what was missing:

| Loss | What happened | Now |
|---|---|---|
| The ledger and every replica, without a backup | The recovery signed a second genesis, and the published rounds in the stores no longer verified | Maintenance keeps the latest state in the stores |
| A second installation had signed its own genesis, and a backup of the first was restored | The recovery continued the ledger's chain, which had no outcome | It continues the latest state that loses no known outcome and no roster change |

## The map of a recovery

A recovery continued the map of its ledger. If that ledger was old and every replica was lost, no mark showed the later map, so a raised retention fell and results were deleted.
A recovery without a mark now takes the highest version that the stores hold. That can be the map of a command that crashed before its commit, which is a change that the
operator had asked for. [Every store must answer](recovery-from-old-states.md#a-store-that-does-not-answer), or be declared lost.
