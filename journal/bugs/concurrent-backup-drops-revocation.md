# The slower of two backups removed the other's revocation

**Found by.** A model-run test of restores, on real processes.

**How it showed.** One backup was paused, a device was revoked, and a second backup succeeded. The first then replaced the manifest with its
older one.

**Cause.** The ledger was read before the copy, and the manifest written after it, without a lock.

**Fix.** `backup` locks `backup.lock` before it reads the revocations. A second one fails at once.

**Test.** `backup_manifest::a_second_backup_of_one_directory_is_refused`.
The test fails without the fix.

**Cost.** One more file.

**Rejected.** Waiting for the lock. Scheduled backups would queue without a limit behind a stopped one, and none would report it.
