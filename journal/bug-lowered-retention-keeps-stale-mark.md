# After a lowered retention, a snapshot loses a later, larger value (open)

**Found by.** A model-run test of [the fix for snapshots](bug-old-snapshot-forgets-largest-retention.md). No fix has been tried.

**Symptom.** After 480, then 2, a snapshot, and 100 on one node, the restored ledger deleted a retained result, and `restore` skipped it.

**Cause.** By reading: `LedgerSummary::includes` refreshes the mark only for a larger value. The mark stays at 480 with its old round, so the snapshot seems to have lost nothing.

**Fix to try.** Refresh the mark whenever the value differs and the ledger's round is later.

**Test.** The expected failure `reproductions/recovery/lowered-retention-keeps-stale-mark.py`.
