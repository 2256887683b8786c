# A backup of 0.1.0 was refused after a migration in round 1

**Found by** a model-run test of upgrades.

**How it showed.** `backup` and `restore` said that the backup, which held revocations, belonged to another task.

**Cause.** They accepted the digests of the task and its predecessors. A task whose first round is 1 has no version 1 predecessor.

**Fix.** They also accept the version 1 digest of the task's parameters, as `migrate` does for the ledger.

**Cost.** None.

**Test.** `a_task_that_was_migrated_in_round_1_accepts_only_its_own_version_1_backup`.
