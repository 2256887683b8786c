# A rebuild stalled on host backups from before the migration

**Found by.** A model-run test of this release's fixes.

**How it showed.** `recover --backup` waited, while each replica exited because its enclave binary was of release 0.5.0.

**Cause.** A replica's backup has its binary, and a trust file without the new measurement. The rebuild delivered both unchanged.

**Fix.** `recover` replaces each undelivered binary that this release or the roster does not accept with the one beside `onesum`, and gives that host the current trust file. If the roster lacks that binary too, it fails at once.

**Test.** `test_a_rebuild_replaces_the_outdated_binaries_in_the_hosts_backups`, whose binaries have an edited release.
