# A later backup kept the retention of an earlier one

**Found by.** A model-run test of restores.

**How it showed.** After `format`, the operator restored an earlier backup and then a later one. `retained_rounds` stayed at 2 instead of 100, and the later backup's sums expired.

**Cause.** A restore took a backup's settings only while the map had version 1, and the first restore wrote version 2.

**Fix.** The map takes the version of the backup whose settings it has, and a later backup replaces them until the ledger is in service. An activation takes the settings from the ledger marks.

**Cost.** None.

**Test.** `test_a_backup_returns_its_results_in_any_order_of_restores` in `tests/system/test_task_history.py`.
