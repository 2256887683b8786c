# A refused backup made the restore of a later one lose a revocation

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** After a recovery and a ledger loss, `restore` of an older backup failed and asked for a later one. That succeeded, and a device that only it revoked got a receipt.

**Cause.** The first restore's writes counted as commands of the current epoch.

**Fix.** The [versions](../revocation-versions.md) had already removed that cause.

**Cost.** None.

**Test.** `a_refused_backup_does_not_outrank_a_later_one` in the aggregator's `tests/revocation_model.rs`.
