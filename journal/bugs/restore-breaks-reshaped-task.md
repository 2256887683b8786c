# A restore broke a reshaped task, `task list` and `recover`

**Found by.** A model-run test of restores.

**How it showed.** A task was created and reshaped after the last backup, and the ledger and the stores were lost. The task, `task list` and `recover` then failed for good.

**Cause.** The log forgets a task's first spec after a reshape, and only that spec binds the id. The catalogue began the new record with the current spec.

**Fix.** The task's ledger mark keeps its first definition, and the catalogue takes it from there. A record without one is never written, and is skipped if it exists. Writes of records merge, so a later restore completes it. See [a task's history](../task-history.md).

**Cost.** The ledger mark has version 7. A task that release 0.5.0 has already damaged returns only from a backup that has its record.

**Test.** `test_a_task_that_no_backup_has_continues_after_its_reshape` in `tests/system/test_task_history.py`.
