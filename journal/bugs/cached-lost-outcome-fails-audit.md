# A cached outcome of a lost round stopped audits and a phone's checks

**Found by.** A model-run test of the apps, with the shipped cache.

**Symptom.** After a recovery from a backup, the cache still had the outcome of a round that the backup lacked. `onesum audit` failed there, and never reached the new epoch. `result` and the Python client failed too. A phone's job failed that round's check in every run, and so checked no later round.

**Cause.** Only a request for an outcome could prove a gap. `round_in_gap` for a sum, a member list or a proof stayed an invalid reply.

**Fix.** The client then asks the aggregators for the outcome, and returns the gap, as it does without a cache. A device has witnessed the cached certificate, so it gets `outcome_lost`, and its job skips the round. The same applies if the cache has an outcome but not its predecessor.

**Test.** `a_cached_outcome_of_a_lost_round_gives_its_gap` in the client's tests, and `a_cached_outcome_of_a_lost_round_ends_its_download` in the mobile binding's.
