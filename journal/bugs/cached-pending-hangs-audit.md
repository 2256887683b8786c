# A cache's false `outcome_pending` hung an audit

A model-run test of the clients found it.

**How it showed.** A download URL called a finished round pending. `onesum audit` without `--wait` was still running after 45 s.

**Cause.** The audit fetched an outcome that it already had through the cache again, and waited for it. The fetch of an outcome's predecessor waited there too.

**Fix.** The audit uses the outcome that it has, through `Client::audit_outcome`. A predecessor that a cache calls pending is fetched from the aggregators.

**Test.** `a_cache_cannot_call_the_predecessor_of_a_finished_round_pending` times out without the fix.

**Cost.** None for a correct cache.
