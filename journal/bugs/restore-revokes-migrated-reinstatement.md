# A restore revoked a device that 0.3.0 had reinstated

**Found by** a model-run test of upgrades.

**How it showed.** With 0.3.0, a device was revoked, backed up and reinstated. After `migrate`, a `restore` of that backup revoked it again.

**Cause.** 0.3.0 left no record of a reinstatement, so the ledger looked as if it had lost the revocation.

**Fix.** `migrate` records a *baseline* if the ledger was never adopted: its epoch, its count of commands, and the shards that they changed. Such a ledger had every
earlier command of that epoch, so a device that it lacks was reinstated. A backup carries the baseline on. In every other case [the revocation wins](../revocation-versions.md).

**Rejected.** Ignoring every backup with fewer commands than the ledger. After `--accept-lost-revocations` or a recovery, such a ledger can really lack the revocation.

**Test.** `a_reinstatement_by_release_0_3_outlasts_an_earlier_backup` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.

**Cost.** Up to 278 bytes in the ledger and in a backup.
