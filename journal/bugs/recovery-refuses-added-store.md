# After a recovery on an older ledger, the task refused its own added store

**Found by.** A model-run test of [the fix for a drill's stores](drill-store-halts-live-task.md), which caused it.

**Symptom.** After the documented `restore`, `recover`, `restore`, a store that had not moved was "bound to another ledger".

**Cause.** A store at an unrecorded location counted as a drill's if it had any other epoch, including the one before the recovery.

**Fix.** Only an epoch outside the ledger's chain counts.

**Tests.** `reproductions/recovery/recovery-refuses-added-store.py`, which failed before, and `a_store_of_an_earlier_epoch_is_used_at_an_unrecorded_location`.
