# `decode_sum` inflated standard errors

**Found by.** A model-run test of training, on real processes.

**How it showed.** With noise, it gave a standard error of 3.96 where `decode` gave 0.18.

**Cause.** Without a member count, the errors were computed for 500,000 members.

**Fix.** They use the least count that explains the total weight and the tensors' noise. `decode_sum` also takes the `member_count`.

**Cost.** With weights far below `max_weight` and a small model, the estimate is too low, and so is the noise's part of the error.

**Test.** `without_a_member_count_the_error_is_nearly_the_same` in `onesum-tensors`.
