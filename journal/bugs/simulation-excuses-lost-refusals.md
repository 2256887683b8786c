# The simulation excused two of its finds

A model found this by reading the history. Commit 1731c0c accepted a missing refusal after any rollback of the stores, and took the replica with wrong validation replies
out of the `overload` profile. Both are back, with the limit of 3 s and the workload unchanged.

## Refusals were lost with the stores

**Cause.** After a round's outcome, its refusals were only in a result file. No certificate names that file, so its loss read as an empty list.

**Fix.** The finalizer also writes one ledger record, with up to 4,096 refusals. If that record is full and the file is gone, the answer is `outcome_lost`.
Without the bound, a faulty release of an app could fill the ledger. A rollback of the ledger can still lose [the ids in an open round's log](restore-undoes-refusal.md).

**Test.** `refusals_outlive_the_log_and_the_loss_of_either_copy` gets an empty list without the fix. Its predecessor required that the ledger keep no record; it now allows one per round.

**Cost.** Up to about 74 KB in the ledger for each retained round, in a new kind of record.

## Admitted uploads waited too long

With the fault back, 4 of 109 `overload` seeds had a wait of over 3 s, and the longest was 5.5 s. One of the four had no faulty replica.

| Cause | Change |
|---|---|
| Uploads that a close discarded counted as verdicts, and raised the admission window | They lower it to the rate that the node reached |
| Late verdicts that came at once counted as the work of one interval | They count over their whole wait |
| A whole new window competed with the late uploads | Half of one is admitted |
| A node with a saturated CPU admitted its whole queue again once that had drained | After over 1 s of probe delay, the limit restarts at half |
| A replica kept its share of the queries after a wrong reply, and won hedges because it was idle | It is asked last for 30 s, and never as a hedge |
| A repeated query waited in both queues again | It skips the aggregator's, and half as many queries are active while replicas are slow |

| Step | Failed seeds | Longest wait |
|---|---|---|
| None | 4 of 109 | 5.5 s |
| The close, the cooldown, and no second wait for a slot | 2 of 109 | 3.6 s |
| The last rank, and fewer active queries | 4 of 177 | 4.0 s |
| Verdicts that come at once | 2 of 177 | 3.3 s |
| Half a window | 2 of 177 | 3.044 s |
| No hedge | 1 of 109 | 3.044 s |
| The same after unrelated changes, in the seeds of CI | 1 of 29 | 3.6 s |
| Half the limit after congestion | 1 of 177 | 3.112 s |

Each change shifts every seed's timing, so these counts are too small to show what one change gains.

**Tests.** The profile, `a_queue_that_the_close_discards_limits_the_window_to_the_rate_of_verdicts`, `late_verdicts_that_come_at_once_count_over_their_whole_wait` and
`a_replica_that_gave_a_wrong_reply_is_asked_last_for_30_seconds`. Only the profile was run without the changes.

**Cost.** An overloaded node refuses more uploads. Its throughput on real processes was not measured again.

**What remains.** One `overload` seed of 177 still exceeds the limit. Any change of timing can move such a seed into the range that CI runs.
