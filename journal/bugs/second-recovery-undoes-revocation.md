# After two recoveries, an earlier `revoke --undo` cancelled a later revocation

**Found by.** A model-run test of an earlier fix, on real processes.

**How it showed.** A device was reinstated and backed up. After a recovery from an empty ledger it was revoked. After another recovery, `restore` reinstated it.

**Cause.** The restored count and the set of changed devices were relative to the latest epoch, not to the backup's.

**Fix and cost.** Each decision carries [its own version](../revocation-versions.md).

**Test.** `a_reinstatement_two_recoveries_ago_undoes_no_later_revocation` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.
