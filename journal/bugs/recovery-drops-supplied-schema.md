# A recovery discarded a schema that a delegate's history had

**Found by.** A model-run test of delegates' histories, on real processes.

**How it showed.** After a recovery with every delegate's history, a task was active, but no store had its schema, so no device could encode an update. It took an earlier recovery, a changed name prefix or a removed delegate since the backup.

**Cause.** `recover` read the schemas of only those records that it accepted from a delegate. The task itself returned from another delegate's certified state.

**Fix.** It reads the schemas before it selects the records. Each is verified against its digest, so it needs no trust in the delegate.

**Test.** `test_a_recovery_keeps_the_schema_of_a_task_from_before_an_earlier_recovery` in `tests/system/test_task_history.py`.
