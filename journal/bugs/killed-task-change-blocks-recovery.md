# A temporary file of `onesum task` blocked every recovery

**Found by.** A model-run test of the fix of [recovery-drops-task-changes](recovery-drops-task-changes.md), which caused it.

**How it showed.** After a killed `task create DIR`, `onesum recover` failed on a file in `authority/task-history`. Of 144 task commands that ran twelve at once, 11 failed.

**Cause.** The directory's listing took every name that ends in `.bin`, which a temporary file's does too. So one command parsed an abandoned file, and another deleted a file before its rename.

**Fix.** The listing skips hidden files.

**Cost.** None.

**Test.** `test_the_temporary_file_of_a_task_command_is_neither_read_nor_deleted` in `tests/system/test_task_history.py`.
