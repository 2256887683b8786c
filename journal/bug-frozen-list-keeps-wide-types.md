# A Flower list with a frozen tensor keeps the widened types (open)

**Found by.** A model-run test of [the fix for frozen tensors](bug-flower-frozen-tensor-ends-run.md), on a real SuperLink.

**Symptom.** A float16 tensor is float32 after round 1. With a `clip_norm`, each node then fails with `TensorError`, and the run still ends normally.

**Cause.** `restore_types` returns a list of another length unchanged, since the mean's indexes may name other tensors.

**Not tried.** Each tensor could get the type that its index had in the train message.

**Test.** `test_a_list_with_a_frozen_tensor_keeps_its_types`, an expected failure.
