# A Flower list with a frozen tensor kept the widened types

**Found by.** A model-run test of [the fix for frozen tensors](flower-frozen-tensor-ends-run.md), on a real SuperLink.

**Symptom.** A float16 tensor was float32 after round 1. With a `clip_norm`, each node then failed with `TensorError`, and the run still ended normally.

**Cause.** `restore_types` returned a list of another length unchanged, since the mean's indexes may name other tensors.

**Fix.** Each tensor gets the type that its index had in the previous model, if the mean has a tensor of that type and shape. Without that condition, an initial model of integer zeros would round every mean.

**Cost.** It first [rounded the optimizer's step](flower-frozen-list-stops-counter.md) for an integer tensor.

**Test.** `test_a_list_with_a_frozen_tensor_keeps_its_types` replaces the expected failure. It runs both APIs, and failed before the fix.
