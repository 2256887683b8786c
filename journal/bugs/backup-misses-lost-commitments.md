# `backup` said nothing of a round without its commitments

**Found by.** A model's reading of [the same gap in `repair`](repair-misses-lost-commitments.md). No release had the bug.

**Symptom.** Every store had lost a page of a published round's commitments. `backup` reported no loss, and the round's audit failed, also after a restore.

**Cause.** The command expected only a round's certificate, sum and member list. It noticed a missing page only if some store listed it.

**Fix.** After the copy, it applies the check of `repair` to what the backup holds, with the ledger's pending round at that time, so a page that expires meanwhile is no loss. It then treats the round as it does one without its sum.
If every store answered, it names the round as lost and exits with 0, since no repetition can help. Otherwise it fails.

The manifest does not record such a round as lost. A restore excuses any missing file of a recorded round, so it would no longer fail for a damaged sum.

**Test.** `test_backup_reports_a_lost_page_of_commitments_until_it_expires` in `tests/system/test_missing_files.py`.
