# In a list with a frozen tensor, a counter got the optimizer's step

**Found by.** A model-run test of [the fix for types](frozen-list-keeps-wide-types.md), on a real SuperLink.

**Symptom and cause.** Under FedAdam, a counter whose mean was 40 stayed 0. The strategy's output was rounded, since the mean's indexes may name other tensors.

**Fix.** Integer tensors of one type and shape are paired in order with those of the mean.

**Test.** `test_counters_in_a_list_with_a_frozen_tensor_take_their_means` failed before the fix.

**A frozen counter of the same type and shape** first left the pairs unknown. They are now found from the counters that the strategy changed:
`test_a_counter_takes_its_mean_beside_a_frozen_one_of_its_shape`.
