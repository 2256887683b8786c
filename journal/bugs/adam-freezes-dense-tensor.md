# FedAdam never moved a dense tensor whose change was near the rounding error

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** Every device changed each of 8,192 floats, with a mean of 0.6 deviations of the error, beside a tensor with a large change. After 4 rounds, one weight had moved.

**Cause.** The [removal of the rounding error](../rounding-error-under-adam.md) called a tensor sparse up to a mean square of 1.5, whatever its size, and even if no float exceeded the threshold.

**Fix.** The excess over the error alone must also be within five standard errors, plus one changed float for each float beyond the threshold.

That left a narrower range without a step: a change that one round cannot distinguish from the error. So the removed floats now add up in a [residual](../rounding-error-under-adam.md#the-residual), which is applied once the change has outgrown the error.

**Cost.** The trainer and its checkpoint hold 8 more bytes for each float of a sparse tensor. Such a change is late: at 0.1 deviations, by about 230 rounds.

**Test.** `a_dense_change_below_the_error_moves_its_tensor_beside_a_large_change`, `a_dense_change_far_below_the_error_moves_its_tensor_beside_a_large_change` and `a_steady_sparse_change_within_the_threshold_moves_only_its_weights` in `onesum-training`.
The second had one round and changes of one sign while it was an expected failure. It now has 255 rounds and both signs, which one round cannot detect, and the same least step for each round.
