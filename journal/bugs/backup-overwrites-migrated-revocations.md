# The first backup after a migration dropped revocations

**Found by.** A model-run test of upgrades.

**How it showed.** A ledger of 0.2.0 was restored from before a revocation and migrated. A scheduled `backup` then removed the only record of that revocation.

**Cause.** Earlier releases left no record of a reinstatement, so `backup` could not tell one from a lost revocation, and accepted both.

**Fix.** `backup` [merges](../revocation-versions.md) the old manifest with the ledger, and fails if that would revoke a device. It names the device, `restore` and `revoke --undo`.
A ledger of 0.3.0 [shows its reinstatements](restore-revokes-migrated-reinstatement.md), so those pass.

**Cost.** If 0.2.0 reinstated a device after its last backup, the first backup fails until the operator repeats that command. The two cases have the same records.

**Rejected.** Comparing with the replicas' mark: 0.2.0 had none. Keeping the revocation in the backup without an error: the ledger would go on admitting the device.

**Test.** `first_backup_after_the_migration_refuses_a_ledger_that_lost_a_revocation` was an expected failure.
