# A reconnecting aggregator aborted a round of a reshaped task

**Found by.** A model-run test of tasks.

**How it showed.** An aggregator lost its link to etcd while a created task raised `max_clients` and passed the old limit. When the link returned, round 9, with 1,050 receipts, was aborted as `storage_lost`.

**Cause.** The task's view applied the missed batches with the old limit. The first task's view loaded the catalogue independently, so the restart for the new spec could come after the reconciler's write.

**Fix.** The task's own watch delivers its record, in order with the batches, and the view stops at a round whose spec it lacks. See [the design](../specs-in-the-head.md).

**Cost.** None beyond that of [the same bug at a start](restart-aborts-reshaped-round.md).

**Test.** `a_view_stops_before_it_shows_a_round_whose_spec_it_lacks` blocks a view's watch during the reshape.
