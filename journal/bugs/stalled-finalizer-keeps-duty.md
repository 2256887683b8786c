# A stalled finalizer kept its duty

**Found** by a model-run test of link faults. With 2 kB/s between the leader and the stores, the outcome came 10 to 16 s after the deadline, although two nodes were healthy.

**Cause.** The holder renewed its lease until its attempt failed, so the takeover followed a store's timeout.

**Fix.** It renews only for 1.5 s after a stage has ended, plus 1 s for each 32 MB of a sum. It goes on with its attempt meanwhile. The duty to announce has the same rule.
Each change of the holder makes the next one's time four times as long, or stores that are slow for all would attract every node. On real processes, the outcome then came after 5.5 s.

**Cost.** A stage that takes over about 5 s on every node starts a second finalizer, and one of 15 s a third.

**Tests.** `another_node_finalizes_while_the_first_is_stalled` and `a_duty_that_stalls_on_every_node_attracts_only_a_few`. `a_slow_finalization_attracts_no_other_node_until_it_stops` required
the bug: it blocked all reads for 10 s, and allowed no takeover. `a_slow_duty_attracts_no_other_node_until_it_stops` has its two counts for a duty that progresses, on 16 nodes and for a minute each.
The first two fail without the fix. The first did not as it was written: the other node recorded the outcome without the lease. It now waits for the lease to move.
