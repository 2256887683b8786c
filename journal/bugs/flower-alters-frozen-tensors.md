# Flower changed tensors that the schema lacks

**Found by.** A model-run test of training, on real processes.

**How it showed.** Under `FedAdam`, a mask's `-inf` became NaN, and 64-bit multipliers lost their last digits. Under `FedAvgM`, a frozen `int8` tensor raised `OverflowError`.

**Cause.** Frozen tensors pass through the strategy, which pairs models by position, and the next model kept the strategy's result for them.

**Fix.** The next model takes each of them from the previous model. Every narrow integer type is widened for the strategy.

**Cost.** None.

**Test.** `test_frozen_tensors_keep_their_bits_under_a_server_optimizer` in `bindings/python/tests/test_flower_mean.py`.
