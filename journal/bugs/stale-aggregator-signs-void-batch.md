# A reconnecting aggregator signed a receipt after `round_full`

**Found by.** A model-run test of the known issues.

**How it showed.** An aggregator missed a reshape that lowered `max_clients`. A device that had lost the race for the last slot got `round_full`, and then a receipt from that node. The round was aborted as `storage_lost`.

**Cause.** With the old limit, the void batch counted. The node stored a watermark of 1,001 members, which needs only the replicas, and the other nodes took that for a restore.

**Fix.** The view stops before it applies such a batch. A guard in the reconciler would not have prevented the receipt. See [the design](../specs-in-the-head.md).

**Cost.** None beyond that of [the same bug at a start](restart-aborts-reshaped-round.md).

**Test.** `a_view_stops_before_it_shows_a_round_whose_spec_it_lacks`, with the lower limit.
