# One lost round stopped all of a phone's later checks

**Found by.** A model-run test of the apps, with the Kotlin job on real processes.

**Symptom.** A phone had the outcome of a round, from a cache or from before the disaster, and a recovery from a backup then lost that round. The job kept uploading, but reported `UNAVAILABLE` in every run and checked no later round.

**Cause.** `round_in_gap` for a proof, a row or a member list stayed an invalid reply, which defers every check. A round in a gap never expires.

**Fix.** The binding compares that code with the chain for every file, so the job skips the round. The other clients had [the same omission](cached-lost-outcome-fails-audit.md).

**Test.** `a_cached_outcome_of_a_lost_round_ends_its_download` in the mobile binding.
