# `restore` silently lost revocations from before `migrate`

**Found by.** A model-run test of recoveries.

**Symptom.** Release 0.2.0 revoked a device after its last backup. After the migration and a loss of the ledger, `restore` succeeded, and that device got a receipt.

**Cause.** The replicas' mark holds a count of revoke commands. Releases before 0.3 counted none, so their ledger had the count of an empty one.

**Fix.** While that count is 0, the lineage, and so the mark, holds the digest of the revoked ids, which `migrate` and `restore` record. A ledger with another list lacks one command.

The first idea was to start the count at 1. That refuses an old backup which is complete. It also hides a loss: a stale snapshot that is migrated again would get the same count.

**Test.** `restore_needs_the_revocations_from_before_the_migration` failed before the fix.

**Cost.** Version 2 of the lineage record, and up to 33 bytes in a mark.
