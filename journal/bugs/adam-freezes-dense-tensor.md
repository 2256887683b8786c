# FedAdam never moved a dense tensor whose change was near the rounding error

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** Every device changed each of 8,192 floats, with a mean of 0.6 deviations of the error, beside a tensor with a large change. After 4 rounds, one weight had moved.

**Cause.** The [removal of the rounding error](../rounding-error-under-adam.md) called a tensor sparse up to a mean square of 1.5, whatever its size, and even if no float exceeded the threshold.

**Fix.** The excess over the error alone must also be within five standard errors, plus one changed float for each float beyond the threshold.

**Cost.** None in speed. The range is narrower, but not empty: a change that one round's mean square cannot distinguish from the error still gives no step. The linked entry has the bound.
**Still open:** that range. Carrying the removed values into the next round's mean would end it, since a steady change outgrows the error. That needs another model-sized array in each checkpoint, and was not built.

**Test.** `a_dense_change_below_the_error_moves_its_tensor_beside_a_large_change` in `onesum-training`, and the expected failure beside it.
