# Hedge lets one reply end audit

**Found by.** A model-run test of an earlier fix.

**Symptom.** If the fastest aggregator falsely called a round pending, `audit` stopped there with exit code 0.

**Cause.** The follower repeated the request once for each URL, but each request was hedged, so the same node answered every time.

**Fix.** `Aggregators::fetch_best` keeps a provisional reply, excludes its URL and goes on, inside one failover loop. The reply counts once every URL has been
tried and most gave it, or after the retry timeout, as an absence claim does. Asking each URL without hedging, the first idea, would have believed one
reply whenever the others failed once.

**Cost.** One more request at the end of a chain. With half of the URLs down, that end is reported after 15 s.

**Test.** `the_fastest_aggregator_cannot_end_the_chain_that_a_follower_reads` and `a_follower_believes_a_minority_s_pending_only_after_the_retry_timeout` in the client's `dead_urls.rs` failed before the fix. The script that first showed it passed on real processes, and was then deleted.

**What remains.** A client with one URL, such as a load balancer, hears one aggregator. A device that waits for a later round only rotates its first URL, so a fast
aggregator that announces an old round can delay it while all others take over 0.8 s. Asking all of them at each poll would triple the load of a waiting cohort.
