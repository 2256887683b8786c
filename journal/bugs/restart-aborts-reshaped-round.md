# An aggregator's restart aborted a round of a reshaped task

**Found by.** A model-run test of the known issues.

**How it showed.** `default` had raised `max_clients`, and its open round had 1,050 receipts. Within five restarts of one aggregator, with 100 task records and 80 ms to etcd, the round was aborted as `storage_lost`.

**Cause.** Every start built the view with the trust file's `max_clients`, so the later batches counted as void. The catalogue came from another read. A request for the outcome made the reconciler compare that log with the watermark first.

**Fix.** The view reads the task's record in the same snapshot as the head, and stops before it applies any record of a round whose spec it lacks. See [the design](../specs-in-the-head.md).

**Cost.** One more prefix in each read of a head. No format changes.

**Test.** `a_view_stops_before_it_shows_a_round_whose_spec_it_lacks` starts a view after the reshape. `test_each_round_has_its_own_spec_while_the_task_is_reshaped_and_retired` restarts real aggregators in such a round.
