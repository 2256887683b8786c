# FedAdam moved untouched rows if the updates were small

**Found by.** A model-run test of training, on real processes.

**How it showed.** Each of 1,000 devices changed rows of an embedding of 20,000 by 100, with a tenth of `clip_norm`. The 8,894 untouched rows moved by 90% of the learning rate.

**Cause.** The formula overstates the error of small updates, so the trainer removed nothing if the error was most of the mean's sum of squares. That also held when a few rows were far above the error.

**Fix.** The trainer [estimates the actual deviation](../rounding-error-under-adam.md#the-actual-deviation) from the mean, and removes the error if any row or float exceeds it.
**Still open:** a mean in which no row exceeds the error is applied whole.

**Cost.** With small updates, a row whose change is below the error now waits in the residual, as it does with large updates.

**Test.** `a_row_that_no_member_has_changed_stays_if_updates_are_small` in `onesum-training`, and the expected failure `a_row_that_no_member_has_changed_stays_if_no_change_exceeds_the_error`.
