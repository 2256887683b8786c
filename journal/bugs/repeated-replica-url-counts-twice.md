# A replica that was listed twice counted twice

**Found** by a model-run test of the service's configuration. With replica 1 listed in place of replica 2, and replicas 2 and 3 paused, an aggregator
signed receipts for about 4 s on two holders of the watermark.

**Cause.** Votes and statuses name their signer, and the client compared that with the link's index. The replies to `SwapWatermark`, `SwapLedgerMark`,
`AdoptOutcome` and `ValidateUpload` name nobody.

**Fix.** Every call names the replica index for which it is meant, and another replica refuses it with `OtherReplica`. `onesum status` shows that text.
Refusing equal URLs was the first idea, but it misses two names of one host, and is not needed besides.

**Test.** `replica_that_is_listed_twice_counts_once`, in the quorum's tests.
The test fails without the fix.

**Cost.** Two bytes per call, in version 4 of calls.
