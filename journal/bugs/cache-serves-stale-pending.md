# The sample cache called an outcome pending for a minute

**Found by.** A model-run test of [the fix for check-ins](cache-serves-stale-check-in.md).

**Symptom.** With a paused origin, `outcome_pending` was served 56 s after the outcome. Waiting clients got the result 93 to 118 s late, although two aggregators worked.

**Cause.** An expired reply is served during its refresh, which waited for nginx's default of 60 s.

**Fix.** The refresh times out after 15 s, which is 5 s more than its long poll. A key with the current second would also discard the certificates, which the cache must keep.

**What remains.** With 12 s, the finder's clients were still 42 to 69 s late, through their own retries at the cache. [In its first minute](busy-cache-serves-stale-check-in.md), nginx can serve the old reply again.

**Test.** `a_cache_stops_calling_an_outcome_pending_once_its_origin_is_silent`.

**Cost.** None.
