# An ended task reported its expired results as lost

**Found by.** A model-run test of restores.

**How it showed.** Results expired, `retained_rounds` was raised, and the task ended. After the loss of the ledger, those rounds answered `outcome_lost`, and `audit` failed.

**Cause.** Only the head and the ledger mark had the boundary, and the log deletes the mark with the task.

**Fix.** The record gets the later of both boundaries before the log deletes the task, and an ended task derives no boundary from its settings. Maintenance adds the boundary to the records of release 0.5.0.

**Cost.** The task record has version 2.

**Test.** `test_an_ended_task_keeps_its_retention_boundary_without_the_ledger` in `tests/system/test_task_history.py`.
