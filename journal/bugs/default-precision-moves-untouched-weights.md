# The guide's defaults moved weights that no device had changed

**Found by.** A model-run test of training, on real processes.

**How it showed.** With 2,000,000 floats and `FedAdam`, the untouched rows of an embedding moved by 91% of the learning rate in one round.

**Cause.** The rotation gives every float an error of 3e-6, which is 30 times the default `epsilon`.

**Fix.** Under `FedAdam`, the lineage removes the values that are only rounding error. [The decision](../rounding-error-under-adam.md) has the rule and the alternatives.

**Cost.** `lineage.json` has version 3. In a sparse tensor, a true mean within five deviations of the error gives no step.

**Test.** `a_weight_that_no_member_has_changed_stays` and `a_dense_change_within_the_threshold_still_moves_every_weight` in `onesum-training`.
