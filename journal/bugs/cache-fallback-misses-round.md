# With a cache's origin down, devices missed short rounds

**Found by.** A model-run test of [the fallback from caches](cache-blocks-fallback.md).

**Symptom.** In rounds of 30 s, only 33 and 54 of 100 trained updates were saved.

**Cause.** Each call first retried the cache for 15 s.

**Fix.** A client tries a cache only once while the aggregators answer and it does not, and in the wait for its upload time. One answer restores its retries.

**Cost.** A single failure of the cache sends such a call to the aggregators.

**Test.** `a_failed_cache_delays_neither_a_second_call_nor_an_upload` failed before the fix. A reader suspected that the cache is never tried again, which `the_next_call_returns_to_a_cache_that_has_recovered` disproves.
