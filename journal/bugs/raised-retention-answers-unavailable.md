# The retention boundary moved back over deleted results

**Found by.** Three model-run tests. The others named it recover-unexpires-results and interrupted-recover-unexpires-results.

**How it showed.** After `retained_rounds` was raised, or after a recovery whose gap covered finished rounds, deleted results answered
`unavailable`, and `audit` failed.

**Cause.** Each request computed the boundary from the current setting and epoch chain.

**Fix.** `head/retention` and the backup's manifest hold a boundary that only rises. Maintenance records it before it deletes, and so does a
change of a setting.

**Test.** `tests::retention::a_deleted_result_stays_expired_after_retained_rounds_is_raised`.
The test fails without the fix.

**Cost.** A higher `retained_rounds` no longer lets `restore` return results that have expired.

**Rejected.** Deleting only after a successful write. On a full disk the write fails, and only the deletion frees space.
