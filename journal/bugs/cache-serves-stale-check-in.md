# With a silent origin, the sample cache offered a round that had ended

**Found by.** A model-run test of clients behind `deploy/nginx-cache.conf`.

**Symptom.** 40 s after round 1's outcome, a check-in still named round 1, with its old relative times. It was a success, so no client turned to the aggregators.

**Cause.** Requests get an expired reply while one of them refreshes it, and that refresh waited for nginx's default of 60 s.

**Fix.** The key of a check-in includes the current second, so there is no expired entry to serve, and requests still share one fetch. That fetch times out after 2 s.

The first attempt had only the timeout, and relied on the error to replace the reply. [That failed](busy-cache-serves-stale-check-in.md) in nginx's first minute.
Turning `proxy_cache_use_stale` off would send the origin every request that arrives during a refresh, which grows with the fleet.

**Test.** `a_cache_stops_serving_a_check_in_once_its_origin_is_silent`.

**Cost.** A request that arrives during a fetch waits for nginx's next look at the lock, 500 ms later. An origin that takes over 2 s sends devices to the aggregators.
