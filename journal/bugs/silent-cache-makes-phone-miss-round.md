# A silent cache cost a phone two minutes for each transfer, and so its round

**Found by.** A model-run test of the Kotlin sample with a cache that never replied.

**Cause.** A transfer allowed each cache four failures, and each took the stack's timeout of 30 s.

**Fix.** A failure counts once for each 7 s that it took, unless its download advanced. A short timeout at caches would have ended long polls and slow links.

**Cost.** Each transfer still loses 30 s to each silent cache. A request that a background session delayed, and that then fails, also sends its transfer to the aggregators.

**Test.** `silent_cache_is_left_after_one_timeout` failed before the fix.
