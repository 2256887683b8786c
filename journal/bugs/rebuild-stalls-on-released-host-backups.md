# A rebuild stalled on host backups from before the migration

**Found by.** A model-run test of this release's fixes.

**How it showed.** `recover --backup` waited, while each replica exited because its enclave binary was of release 0.5.0.

**Cause.** A replica's backup has its binary, and a trust file without the new measurement. The rebuild delivers both unchanged.

**Fix.** Only the runbook has changed: its first step replaces the two files. Still open: the command neither replaces them nor refuses at once.

**Cost.** One more step for backups from before a migration.

**Test.** None in the project. The runbook's step was run once on real processes, after a migration from release 0.5.0.
