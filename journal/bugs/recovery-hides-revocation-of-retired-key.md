# A retired key and a recovery hid a lost revocation

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** A receipt key was retired, a snapshot restored and the task recovered. A device that had been revoked after the snapshot got a receipt.

**Cause.** Marks of earlier epochs counted only under a known key, and marks under unknown keys only in the current epoch.

**Fix.** The check of unknown keys also compares the commands of earlier epochs.

**Cost.** None.

**Test.** `a_retired_receipt_key_and_a_recovery_hide_no_lost_revocation` in the aggregator's `tests/revocation_model.rs`. It fails without the fix.
