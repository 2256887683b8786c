# An honest aggregator that lost its ledger was reported as rolled back

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** A device got a stale open round, and then `unavailable`. `submit --round` gave up after 16 s of a 30 s outage, and advised `onesum recover`.

**Cause.** One lagging reply explained every later failure, and a rollback is no outage, so the call was not repeated.

**Fix.** `RetryPolicy::shows_rollback` requires that the aggregator accepted the witness, or that its last reply still contradicts it and no other URL is merely unreachable. Phones use the same rule.

**Cost.** A reverted service that never accepts the witness can be reported as an outage. It still gets no upload.

**Test.** `a_lagging_reply_before_an_outage_is_no_rollback`.
