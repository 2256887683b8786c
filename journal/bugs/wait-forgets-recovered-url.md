# A wait never returned to a URL that had recovered

**Found by.** A model-run test of the clients.

**Symptom.** Two URLs were down in turn, and one was always up. `result --wait` failed.

**Cause.** The wait polls two halves of the URLs at once. A half that timed out was dropped for good, and the other never used its URLs.

**Fix.** A half now gives up after `retry_timeout`, and the wait then starts again with all URLs, the cache first. Only that step has `outage_timeout`. Restarting only the failed half would
have needed a rule for when both count as failing, which a held long poll makes ambiguous. A wait now also leaves a cache that fails during it.

**Cost.** While a whole half is down, a waiting client makes about three more requests every 15 s.

**Test.** `a_wait_returns_at_once_to_a_url_that_has_recovered` and `a_wait_leaves_a_cache_whose_origin_becomes_unready` in the client's `outages.rs` failed before the fix. The script that first showed it passed on real processes, with and without its control, and was then deleted.
