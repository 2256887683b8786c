# One task deleted another's checkpoints

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** Two tasks shared a bucket without a `key_prefix`. The newer signed 1,000 receipts, and the older deleted their
checkpoints.

**Cause.** Blob names hold no task, and maintenance deletes by round number.

**Fix.** The [binding](added-aggregator-ignores-s3.md) names the task. A node of another makes no call to that store, and stays unready.
No option overrides this.

**Test.** `store_binding::a_second_task_is_refused_the_store_of_the_first`.
The test fails without the fix.

**Cost.** Of two tasks that already share a store, only the first to start after the upgrade keeps it.
