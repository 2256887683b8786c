# One damaged, superseded task record failed every backup and restore

**Found by.** A model-run test of storage faults.

**How it showed.** Every `backup` and `restore` failed for a file that nothing needed, and blamed the stores.

**Cause.** The backup listed every record, and the stores had deleted the superseded one.

**Fix.** A damaged record does not count if the copy has an intact one of the same task and no earlier state.

**Cost.** None.

**Test.** `test_a_backup_reports_a_damaged_file_only_if_it_has_the_only_copy` in `tests/system/test_missing_files.py`.
