# FedAdam withheld a rare word's change that exceeded the rounding error

**Found by.** A model-run test of training, on real processes.

**How it showed.** Ten rows of an embedding changed once, in round 4, by three deviations of the error. After round 5, 69% of their floats had not moved. The same change in round 1 moved them all.

**Cause.** Every row of a sparse tensor lost its floats within five deviations to the residual. The residual's variance had grown in each idle round, so the change no longer exceeded it.

**Fix.** A [row](../rounding-error-under-adam.md#rows) of a sparse tensor keeps its floats if the small ones are larger than the error explains.

**Test.** `a_row_above_the_error_moves_at_once_after_idle_rounds` in `onesum-training`.
