# One lost round stopped all of a phone's later checks

**Found by.** A model-run test with a Kotlin job and the shipped cache.

**Symptom.** A phone got the outcome of a round from the cache, after a recovery from a backup had lost that round. Its job reported a failure in every run, and checked no later round.

**Cause.** `round_in_gap` for a proof, a row or a member list was an invalid reply, as [in the Rust client](cached-lost-outcome-fails-audit.md). That defers the job's checks, which always begin with the lowest round.

**Fix.** The phone verifies the gap, and reports the result as lost. The job then skips that round.

**Test.** `a_cached_outcome_of_a_lost_round_ends_its_download`.
