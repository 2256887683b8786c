# A round without weight decoded to amplified noise

**Found by.** A model-run test of training.

**Symptom.** With noise, and only zero updates, about half of all rounds had a positive `total_weight` and a mean of up to 25 times the usual noise.

**Cause.** `decode` took any estimate that rounds above 0 as a weight, and divided by as little as one standard deviation of its noise.

**Fix.** An estimate under five standard deviations, for the round's own member count, is a total weight of 0. That is in `onesum-tensors`, so every
client has it.

Five deviations alone would leave a stored task with much noise without any mean. So the threshold is at most half of the largest total, where a
division at most doubles the usual noise, and no schema has to be refused. `decode` without a member count used the largest possible one, which would
have put the threshold above a full round of 1,000. A first
version assumed `min_member_count` members instead. A reading of that change showed that one in six weightless rounds of 28,000 members would still
decode. It now estimates the count from the part of the tensors' norm that the weight cannot explain. That errs low, so it discards no real mean, but
helps little for a tiny model. Every caller that has a result passes the count.

The same test suspected that clamping the estimate to `member_count * max_weight` biases a mean upwards by 1.6%. That stays: the true total is within
the clamp, so clamping never moves the estimate away from it.

**Test.** `a_weight_that_noise_explains_gives_no_mean` failed before the fix. `a_full_weight_gives_a_mean_under_any_noise` guards the cap.

**Cost.** A round with little weight has no mean: under 20% of the largest total at 1,000 members and `noise_multiplier` 5, and under 1% at 20,000.
