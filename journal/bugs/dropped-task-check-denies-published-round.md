# `check` called a dropped task's published round aborted

**Found by.** A model-run test of the fix of [unbacked-task-loses-receipts](unbacked-task-loses-receipts.md), which caused it.

**How it showed.** After a rebuild from a backup that lacked the task, `onesum check` reported a gap for a round whose certificate the device file held.

**Cause.** The gap of a dropped task is found from the receipt alone, with the first task's client, which never read the witness of the receipt's task.

**Fix.** `check_receipt` asks the device for that witness by the task's id, and reports `outcome_lost`. `onesum result` now also exits with 3 for such a gap.

**Cost.** `WitnessStore` has a new method, with a default.

**Test.** `test_a_device_that_holds_a_dropped_task_s_outcome_reports_it_as_lost` in `tests/system/test_task_history.py`.
