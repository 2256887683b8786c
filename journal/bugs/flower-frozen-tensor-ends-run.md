# A frozen tensor ended a Flower run after its first published round

**Found by.** A model-run test of the clients.

**Symptom.** A strategy that added its frozen backbone to the mean ended the run with `KeyError`.

**Cause.** `restore_types` looked up each of the strategy's tensors in the mean.

**Fix.** A tensor that the mean lacks is unchanged. So is a list of another length, whose indexes name other tensors.

**Cost.** None.

**Test.** `test_a_strategy_can_add_a_frozen_tensor_to_the_mean` and `test_a_frozen_tensor_in_a_list_is_not_taken_for_the_mean_s_first` failed before the fix. The script that first showed it passed.
