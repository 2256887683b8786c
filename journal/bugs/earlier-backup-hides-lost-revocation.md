# A backup from before a recovery hid the loss of a later revocation

**Found by.** A model-run test of an earlier fix, on real processes.

**How it showed.** A task was recovered from an empty ledger, and a device was revoked. The ledger was lost again. `restore` of the older backup succeeded, and the device got a receipt.

**Cause.** `restore` raised the ledger's count of commands to the backup's before it compared that with the replicas' mark, although they counted different commands.

**Fix and cost.** The mark holds [the last command of each epoch](../revocation-versions.md).

**Test.** `a_backup_from_before_a_recovery_hides_no_later_loss` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.
