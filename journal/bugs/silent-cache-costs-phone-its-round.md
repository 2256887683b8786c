# A silent cache made a phone discard its trained update

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** With a download URL that never answered and rounds of 25 s, a job trained for each round and missed it.

**Cause.** Each check-in began at the cache again, and waited for the HTTP stack's 30 s.

**Fix.** A cache's check-in has the timeout of 3 s. It gets no retry after a timeout or before an upload, and a run that has left the caches stays with the aggregators.

**Cost.** A phone whose cache needs over 3 s for a check-in uses the aggregators for that run.

**Test.** `a_failing_cache_costs_a_run_one_short_timeout`.
