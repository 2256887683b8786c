# With a silent origin, the sample cache offered a round that had ended

**Found by.** A model-run test of clients behind `deploy/nginx-cache.conf`.

**Symptom.** 40 s after round 1's outcome, a check-in still named round 1, with its old relative times. It was a success, so no client turned to the aggregators.

**Cause.** Requests get an expired reply while one of them refreshes it, and that refresh waited for nginx's default of 60 s.

**Fix.** The refresh of a check-in times out after 2 s, and the error replaces the reply. Those replies also have a zone of their own that drops them when they are unused, since one could be an hour old after a quiet period.
Never serving an expired reply would send the origin every request that arrives during a refresh, which grows with the fleet.

**Test.** `a_cache_stops_serving_a_check_in_once_its_origin_is_silent`. The quiet period has none.

**Cost.** An origin that takes over 2 s sends devices to the aggregators. A reply can still be about 5 s old, and about 12 s after a quiet period, by nginx's timers.
