# `restore` succeeded on a backup that lacked a created task's files

**Found by.** A model-run test of restores.

**How it showed.** A copy of a backup lacked `tasks/`. `restore` named no task, and the task's sum was lost.

**Cause.** It skipped each task whose directory was absent.

**Fix.** The backup's own log state says which tasks had outcomes. A task whose directory is absent, or ends before that outcome, fails the command.

**Cost.** None.

**Test.** `test_restore_fails_if_the_backup_lacks_rounds_of_a_created_task` in `tests/system/test_missing_files.py`.
