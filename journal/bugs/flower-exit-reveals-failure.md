# `sys.exit` in training kept a node out of a round with noise

**Found by.** A model-run test of Flower.

**Symptom.** A node whose training called `sys.exit` was absent from the public member list, which so depended on its data.

**Cause.** The mod replaced the update by zero only after an `Exception`.

**Fix.** It also does after `SystemExit` and `CancelledError`. By its source, Flower's own exit starts a timer that ends the process in any case.

That list was [incomplete](flower-panic-reveals-failure.md).

**Test.** The case `exit` of `test_an_invalid_result_becomes_the_zero_update` failed before the fix.

**Cost.** None.
