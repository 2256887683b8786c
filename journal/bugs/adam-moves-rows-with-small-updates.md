# FedAdam moved untouched rows if the updates were small

**Found by.** A model-run test of training, on real processes.

**How it showed.** Each of 1,000 devices changed rows of an embedding of 20,000 by 100, with a tenth of `clip_norm`. The 8,894 untouched rows moved by 90% of the learning rate.

**Cause.** The formula overstates the error of small updates, so the trainer removed nothing if the error was most of the mean's sum of squares. That also held when a few rows were far above the error.

**Fix.** The trainer [estimates the actual deviation](../rounding-error-under-adam.md#the-actual-deviation) from the mean.
A first fix still applied the whole mean if no row or float exceeded that estimate. Such a mean [now waits in the residual](../rounding-error-under-adam.md#a-mean-that-nowhere-exceeds-the-error) too.

**Cost.** With small updates, a row whose change is below the error now waits in the residual, as it does with large updates. A steady change of the whole model that nowhere exceeds the error [is applied in every second round](adam-withholds-dense-change.md) at best.

**Test.** `a_row_that_no_member_has_changed_stays_if_updates_are_small`, `a_row_that_no_member_has_changed_stays_if_no_change_exceeds_the_error` and `a_steady_change_that_never_exceeds_the_error_moves_only_its_row` in `onesum-training`.
The smallest change of `a_dense_change_within_the_threshold_still_moves_every_weight` has become a test of its own, with four rounds instead of one.
