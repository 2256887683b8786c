# `backup` and `restore` kept corrupt copies

**Found by.** Two model-run tests, of restores and of recoveries. The second named it backup-keeps-corrupt-file.

**How it showed.** With one corrupt copy in the stores, `restore` copied nothing and exited with 0. `backup` likewise kept a truncated file.

**Cause.** The copy compared names only.

**Fix.** Both read the destination's copy of every certificate and retained result, and write it again unless it matches its digest.

**Test.** `backup_manifest::backup_and_restore_replace_corrupt_copies`.
The test fails without the fix.

**Cost.** Each `backup` reads the retained part of the backup, about 10 GB at the default size. Expired results are not read, since no store
could replace them.

**Rejected.** An option `--scrub`. The default would still have reported a false success.
