# `backup` did not verify the results of which it had the only copy

**Found by.** A model-run test of storage faults.

**How it showed.** Truncated files of an expired round went unnoticed, although the manual says that a backup verifies what it holds.

**Cause.** Expired names were dropped before anything was read.

**Fix.** Without `--prune`, each expired file is read, and a damaged one fails the command until it is replaced or deleted.

**Cost.** Such a run reads the whole backup, which grows with every round.

**Test.** `test_a_backup_reports_a_damaged_file_only_if_it_has_the_only_copy` in `tests/system/test_missing_files.py`.
