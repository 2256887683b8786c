# A Flower run that retried after an outage hung

**Found by.** A model-run test of Flower.

**Symptom.** After a failed assignment, a second `start` assigned round 2 and waited for it, while round 1 awaited its model.

**Cause.** The choice of a round always advanced past the last chosen one.

**Fix.** It advances only past a round whose assignment has had an answer.

**Cost.** None.

**Test.** `test_a_second_start_takes_the_round_that_the_first_failed_to_assign` failed before the fix.
