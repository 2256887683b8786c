# A cached outcome of a lost round stopped audits and a phone's checks

**Found by.** A model-run test of the apps, with the shipped cache.

**Symptom.** After a recovery from a backup, the cache still had the outcome of a round that the backup lacked. `onesum audit` failed there, and never reached the new epoch. `result` and the Python client failed too. A phone's job failed that round's check in every run, and so checked no later round.

**Cause.** Only a request for an outcome could prove a gap. `round_in_gap` for a sum, a member list or a proof stayed an invalid reply.

**Fix.** The client then asks the aggregators for the outcome, and returns the gap, as it does without a cache. A device has witnessed the cached certificate, so it gets `outcome_lost`, and its job skips the round. The same applies if the cache has an outcome but not its predecessor.
A model-run test of that fix found that it missed a cache which is passed as `--url`, since that serves the outcome again. The client then believes the file's `round_in_gap` if every URL gives it, and the verified chain has that gap.
At first one URL's code sufficed. A further model-run test showed that a false reply beside an overloaded aggregator then made an audit skip restored rounds. The trainer had its own copy of that rule, and now uses the client's.

**What remains.** A client without a device reports the gap although it has just verified a certificate of publication. `outcome_lost` would be exact, but ends an audit, a follower or a trainer at that round, which is the first symptom. Continuing past it needs a new kind of result in each interface.

**Test.** `a_cached_outcome_of_a_lost_round_gives_its_gap`, `one_url_s_gap_for_a_file_does_not_outweigh_another_url_s_outage` and `caches_in_place_of_the_aggregators_give_only_a_verified_gap` in the client's tests, and `a_cached_outcome_of_a_lost_round_ends_its_download` in the mobile binding's. `a_round_with_a_cached_certificate_of_publication_does_not_count_as_aborted` is an expected failure.
