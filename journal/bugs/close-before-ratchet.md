# Eight early closes stopped a task for good

**Found** by a model-run test of replica faults. While a new task waited for its fourth replica, `onesum close` ended eight rounds. No ratchet was ever generated.

**Cause.** Only the announcement of an open or later round began the generation, and none of those was within the lookahead of the pending round.

**Fix.** The announcer always loads the last round of the lookahead, even if it has closed. The closed rounds then abort in order.

**Test.** `replicas_generate_a_ratchet_after_every_round_of_the_lookahead_has_closed`.
The test fails without the fix.

**Cost.** None.
