# A native panic kept a node out of a round with noise

**Found by.** A model-run test of [an earlier fix](flower-exit-reveals-failure.md).

**Symptom and cause.** A PyO3 panic is a direct subclass of `BaseException`. The first fix listed two more classes, and missed it, so the node was absent from the member list.

**Fix.** The mod sends zero after everything but `KeyboardInterrupt`.

**Test.** The case `panic` of `test_an_invalid_result_becomes_the_zero_update` failed before the fix.

**Cost.** None.
