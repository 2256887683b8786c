# A task that ended during `backup` was left out, with advice to recover

**Found by.** A model-run test of storage faults.

**How it showed.** The command failed with "the ledger cannot be compared", although every replica was healthy. `repair` and `remove-store` had the same path.

**Cause.** The records were read once, so the command asked the replicas for the marks of a task that they had since deleted.

**Fix.** If that request fails, the command reads the record again, and goes on if the task has ended.

**Cost.** None.

**Test.** `test_a_task_that_ends_during_a_backup_is_copied` in `tests/system/test_missing_files.py`.
