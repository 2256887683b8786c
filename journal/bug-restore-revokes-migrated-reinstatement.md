# A restore revokes a device that 0.3.0 had reinstated (open)

**Found by** a model-run test of upgrades.

**How it showed.** With 0.3.0, a device was revoked, backed up and reinstated. After `migrate`, a `restore` of that backup revoked it again.

**Cause.** 0.3.0 left no record of a reinstatement, so the ledger looks as if it had lost the revocation.

**Fix.** None yet. Ignoring a backup with fewer commands than the ledger was considered and rejected: after `--accept-lost-revocations` or a
recovery, such a ledger can really lack the revocation, and losing one is worse.

**Test.** `reproductions/recovery/restore-revokes-migrated-reinstatement.py`, an expected failure.

**Cost.** None.
