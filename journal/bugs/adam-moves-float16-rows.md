# FedAdam moved the untouched rows of a float16 model

**Found by.** A model-run test of training, on real processes.

**How it showed.** With a `clip_norm` of 0.003, the rows of a `float16` embedding that no device had changed moved in one round. Those of a `float32` embedding stayed.

**Cause.** The trainer decoded the mean as `float16`, whose smallest value is 6e-8. Most floats of a smaller rounding error became 0, so [its estimate](../rounding-error-under-adam.md#the-actual-deviation) was 0, and the other floats were applied.

**Fix.** Under `FedAdam`, the trainer decodes the mean of a `float16` tensor as `float32`, as it does for `bfloat16`. Steps that 0.5.0 wrote replay as before.

**Test.** `a_float16_row_that_no_member_has_changed_stays` in `onesum-training`.
