# A retired key hid a restore from before the migration

**Found** by a model-run test of [an earlier fix](retired-key-hides-restore.md). If the ledger was restored and the receipt key was retired in the round that spanned an upgrade, its sum could omit a receipted update.

**Cause.** Retired keys were known only from ledger marks, and release 0.2.0 wrote none. Its watermarks then counted as forgeries.

**Fix.** A key also counts if two replicas hold a watermark under it, while their marks are absent or of an earlier release. The first new mark then lists it.
Having `migrate` record the keys in the ledger was rejected, since the ledger may be empty then, or be restored again.

**Failed attempt.** Applying that rule to every state. A catch-up copies one replica's forged watermark to a peer, and `a_watermark_that_no_aggregator_signed_aborts_nothing` failed.

**Test.** `retired_receipt_key_hides_no_restore_from_before_the_migration`.

**Cost.** A replica that lies during the first start after the upgrade can have a key of its own listed, as it could with a forged mark.
