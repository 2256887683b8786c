# One silent model upload blocked every publication at its node

**Found** by a model-run test of link faults. After the trainer's link was lost in mid-body, its retries got no reply, and it gave up after 31 s.

**Cause.** A publication held the node's one lock while it awaited its body, and the wait for that lock had no timeout.

**Fix.** A body that has been silent for 3 s fails once another publication waits. That wait ends after 10 s with `unavailable`. An assignment without a file has one timeout for all its steps.
Letting any later request for the same model replace the holder was rejected by reasoning: two trainers would keep replacing each other.

**Cost.** A trainer that pauses for 3 s while another publishes must send its file again.

**Test.** `a_silent_publication_yields_to_the_next`.
The test fails without the fix.
