# An interrupted backup made `restore` fail

**Found by.** A model-run test of the operator's tools, as a lead.

**How it showed.** A run of `backup` that updated a complete backup was killed. `restore` then copied all that the backup had, but exited with 1 and said that a task "was not copied".

**Cause.** The first task's manifest says [which rounds the created tasks must have](restore-accepts-backup-without-task.md), and the command replaced it before it copied those tasks.

**Fix.** The command replaces that manifest last, so an interrupted run leaves the earlier backup valid. The first run also writes it early, so that the first task can be restored after an interruption. `restore` skips a task that the manifest does not require and whose first copy is unfinished. The error for a task that lacks rounds now says "not copied completely".

**Cost.** An interrupted run does not save the latest revocations and cluster map.

**Tests.** `test_an_interrupted_backup_restores_like_the_one_before_it` and `test_restore_skips_a_later_task_whose_first_copy_was_interrupted` in `tests/system/test_missing_files.py`.
