# A backup that was restored after the activation lost its results

**Found by.** A model-run test of storage faults.

**How it showed.** `format`, `restore` and `activate` without a backup returned `retained_rounds` to the storage plan's. The boundary never moves back, so the backup's results stayed expired.

**Cause.** The activation excused a lost map after a format, although only the map had the settings.

**Fix.** Each task's ledger mark has its settings, and an activation without the marked map writes them back. If the marks are of an earlier release, it needs `--accept-lost-map`. See [a task's history](../task-history.md).

**Cost.** The ledger mark has version 7. An activation asks the replicas once for each created task.

**Test.** `test_a_backup_returns_its_results_in_any_order_of_restores` in `tests/system/test_task_history.py`.
