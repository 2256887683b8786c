# `repair --scrub` brought expired results back

**Found by.** A reading of [the same fix for a plain repair](read-only-store-revives-expired-results.md).

**How it showed.** One store had missed the deletion of a result. The command copied that result to the other two.

**Cause.** Only the mode that compares listings skipped expired results.

**Fix.** Both modes use one predicate. It costs nothing.

**Test.** `a_scrub_copies_no_expired_result` in the aggregator's `tests/retention.rs`, which failed without the fix.
