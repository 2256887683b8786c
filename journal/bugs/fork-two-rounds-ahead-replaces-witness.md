# A fork that was two outcomes ahead replaced the witness

**Found** by a model-run test of the clients. A device held round 1's outcome, and returned when a reverted service had three outcomes of its own. It uploaded, and then accepted the second outcome of round 1.

**Cause.** An outcome names only its predecessor. The device compared equal and adjacent rounds, and took any later outcome as progress. With a selection rate, that is the usual case.

**Fix.** Before such an outcome replaces the witnessed one, the device requests the witnessed round's outcome. A different one is a rollback, and the aggregator gets the witness.
Posting the witness every time would have queued a whole cohort behind the aggregator's lock for witnesses, and left the verdict to the server.

**Tests.** `a_fork_that_is_two_outcomes_ahead_gets_the_witness_and_no_upload`, and the mobile `a_fork_that_is_two_outcomes_ahead_gets_the_witness`.

**Cost.** One more request for a device that has missed an outcome, and two in the mobile binding, which repeats the interrupted one. The aggregator learns the witnessed round.

**What remains.** `outcome_lost` passes, since a refusal would exclude the device for good. `prepare_upload` makes no request, so it checks a round from a client without the device only as before.
A mobile download asks its download URL, which may have cached the first history.
