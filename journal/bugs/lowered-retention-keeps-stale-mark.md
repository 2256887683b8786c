# After a lowered retention, a snapshot lost a later, larger value

**Found by.** A model-run test of [the fix for snapshots](old-snapshot-forgets-largest-retention.md).

**How it showed.** After 480, then 2, a snapshot, and 100 on one node, the restored ledger deleted a retained result, and `restore` skipped it.

**Cause.** The mark was refreshed only for a larger value. It stayed at 480 with its old round, so the snapshot seemed to have lost nothing.

**Fix.** Any other value with a later round replaces the mark. A ledger that is behind a mark with another value takes the larger of the two, with a later round, so a value that is raised on a restored
ledger reaches the mark too. A node writes its setting only after it has compared the ledger with the marks, since that write could make a snapshot look current.

**Cost.** One more write of the marks in a start that changes the setting. A node that cannot start no longer records its setting.

**Test.** `a_retention_that_was_lowered_and_then_raised_outlasts_a_snapshot_from_in_between` in the aggregator's `tests/ledger_marks.rs`, and on etcd `reproductions/recovery/lowered-retention-keeps-stale-mark.py`.

**Rejected.** Requiring the mark to be at least as large as any head's value. A node with a stale head would take an intended lowering for a rollback, and exit.
