# An unready origin behind a cache stopped check-ins and results

**Found by.** A model-run test of the clients.

**Symptom.** A cache's one origin restarted on an empty ledger. `check-in` and `result` failed, although two aggregators were ready.

**Cause.** A client never went past a cache that passed on an aggregator's temporary error, so that a total outage would not send the fleet to the aggregators. It could not tell that from one node's failure.

**Fix.** After the cache's retry timeout, it asks each aggregator once.

A model-run test of that fix lost half of the devices of 30 s rounds, because every call first retried the cache for 15 s. A client now tries a cache only once while the aggregators
answer and it does not, and in the wait for its upload time. `a_failed_cache_delays_neither_a_second_call_nor_an_upload` failed before that.

**Cost.** In a total outage, each aggregator gets one request for each operation of a device. With a broken origin, a client's first operation takes 15 s longer.

**Test.** `a_cache_with_an_unready_origin_stops_neither_a_check_in_nor_a_result` and `an_outage_behind_a_cache_costs_each_aggregator_one_request` in the client's `outages.rs` failed before the fix. The script that first showed it passed on real processes, with and without its control, and was then deleted.
