# The first backup after a migration can drop revocations

**Found by.** A model-run test of upgrades. It is open.

**Symptom.** A ledger of 0.2.0 was restored from before a revocation and migrated. A scheduled `backup` then removed the only record of that revocation.

**Cause.** Earlier releases left no record of a reinstatement, so `has_lost_revocations` cannot tell one from a lost revocation, and accepts both.

**Considered.** Refusing both would fail the first backup of a healthy task, and the restore that it advises
[revokes the reinstated device again](bug-restore-revokes-migrated-reinstatement.md). The fix to try compares the ledger with the replicas' mark.

**Test.** `first_backup_after_the_migration_refuses_a_ledger_that_lost_a_revocation` is an expected failure.
