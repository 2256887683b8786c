# A backup with a stopped drill's config erased the live ratchet

**Found by.** A model-run test of [the fix for a drill's ledger](drill-ledger-erases-live-ratchet.md).

**Symptom.** A recovered copy on the live ports had stopped. `onesum backup` with its config put 1,000 live receipts into a gap.

**Cause.** A probe of the replicas also moved them into the prober's epoch. `revoke --list` already probed, and [the check for a lost ledger](new-backup-trusts-lost-ledger.md) made `backup` do so.

**Fix.** No check of a ledger moves a replica.

**Test.** `reproductions/recovery/stopped-drill-erases-live-ratchet.py`, which failed before.
