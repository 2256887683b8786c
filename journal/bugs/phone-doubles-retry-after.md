# A phone could wait twice `Retry-After`

**Found** by a reading of the cursor, after the Swift test lost a phone in 2 of 7 runs on a loaded host. I first took this for their cause.
A third failure showed a crash of Foundation for Linux, in a phone that cancelled running requests. That test now moves only a request that has not started.

**Cause.** The jitter multiplied the delay by up to 2, and an aggregator's `Retry-After` can be [half of the remaining time](retry-after-passes-deadline.md).

**Fix.** The jitter adds at most one backoff. The Swift test also closes its round once every phone has a receipt, instead of relying on a 60 s deadline. **Cost.** None.

**Test.** `delay_follows_a_bounded_retry_after`.
The test fails without the fix.
