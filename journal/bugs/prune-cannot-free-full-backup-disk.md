# `backup --prune` could not free a full backup disk

**Found by.** A model-run test of the operator's tools.

**How it showed.** Every run failed with "No space left on device", and deleted nothing.

**Cause.** It copied first, and deleted last.

**Fix.** It first deletes the expired results of every task, and then gives the earlier manifest the new boundary.

**Cost.** If the command is killed between those two steps, a restore may name expired rounds as missing until the next backup.

**Test.** `test_a_backup_that_cannot_copy_still_prunes_every_task` in `tests/system/test_missing_files.py`.
