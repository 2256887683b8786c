# One unreadable blob ended `backup` or `restore` for every task

**Found by.** A model-run test of the operator's tools.

**How it showed.** A bucket answered 503 for one damaged object. No backup got a manifest or any created task. One bad file on a backup's disk ended `restore` likewise.

**Cause.** Every read error but that of an absent blob ended the copy.

**Fix.** The blob is reported, its round does not count as lost, and the copy goes on. It ends early only if the source cannot be listed, or after 32 such errors in a row.

**Cost.** None.

**Test.** `test_one_unreadable_blob_ends_no_backup_and_no_restore` in `tests/system/test_missing_files.py`.
