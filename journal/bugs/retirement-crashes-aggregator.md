# An aggregator exited at a retirement, on an intact ledger

**Found by.** A model-run test of the known issues.

**How it showed.** An aggregator exited with "the ledger lost records that this process had read" while a created task ended.

**Cause.** The task's last write put back the clock that it had read, without a condition on it. If the leader had renewed the clock since, `tick_count` went back, which a view takes for a restore.

**Fix.** That write requires the clock's version, and is repeated after a conflict.

**Cost.** None.

**Test.** `the_end_of_a_task_does_not_undo_a_renewal_of_its_clock`.
