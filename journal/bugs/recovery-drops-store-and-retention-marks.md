# A recovery hid that a snapshot had lost a change of the stores, or a retention

**Found by.** A model's reading of the marks, and then the tests below.

**How it showed.** A snapshot from before `add-store` or a raised `retained_rounds` was restored, and a recovery followed before any aggregator had run. The task started without the store, and expired retained results.

**Cause.** Of a mark from an earlier epoch, only the revoke commands counted.

**Fix.** Until the new epoch has a mark, the latest earlier one also counts for the retention, the number of store changes and the removed stores.

**Cost.** None. Replicas that lost their state have no marks, so then only a backup has these records.

**Tests.** `a_recovery_on_a_snapshot_keeps_a_later_retention` and `a_recovery_on_a_snapshot_hides_no_lost_change_of_the_stores` in the aggregator's `tests/ledger_marks.rs`.
