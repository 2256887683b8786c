# A drill took the task from aggregators that were still starting

**Found by** a model-run test of the fix of [drill-takes-over-task](drill-takes-over-task.md).

**How it showed.** Two stores were down, and the live aggregators had restarted. A drill's `restore` on the live replicas succeeded.

**Cause.** Only a node that had finished starting cleared a contested mark, and [another fix](restore-restarts-at-round-1.md) had made
the start wait for the stores.

**Fix.** A starting node clears contested marks too, if its ledger includes them.

**Test.** `another_ledger_is_not_adopted_while_an_aggregator_is_starting_on_the_marked_one` in the aggregator's `tests/ledger_marks.rs`.

**Cost.** None.
