# `restore` reported rounds that the backup lacked

**Found by.** A model-run test of restores, on real processes.

**How it showed.** A copy of a backup had only `backup.bin`. `restore` printed "last round: 3" and exited with 0. `backup` did the same
while the stores lacked certificates.

**Cause.** The last round came from the manifest, and nothing compared it with the files.

**Fix.** Both commands check their destination: every finished round outside a gap needs its certificate, and every retained one the files
that it certifies. They copy the rest, name the incomplete rounds, and fail.

**Test.** `backup_manifest::restore_names_the_rounds_that_a_partial_copy_lacks` and `backup_reports_a_round_that_every_store_lost`.
Both fail without the fix.

**Cost.** None beyond the manifest's new version.

**Rejected.** Failing `backup` for a round that it never held and that every store has lost, at each run or only at the first. That loss is
the known cost of the preceding restore, and no command ends it. Both commands print such rounds, and succeed.
