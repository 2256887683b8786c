# With a `clip_norm`, a Flower list with a frozen tensor got a wrong mean

**Found by.** A model-run test on a real SuperLink, and a model's reading of the same code.

**Symptom.** The model was `[frozen, trained]`, of equal shapes. The nodes raised 3.0 to 3.1, and the result was -1.5.

**Cause.** The message's tensor "0" was taken for the baseline of the schema's "0".

**Fix.** The run is refused before training if a tensor beyond the schema's length has the type and shape of the schema's last. Otherwise the reply either fits the first tensors and no others, or fails with `TensorError`.
Refusing every longer list was simpler, and would have ended more runs that work.

**Cost.** `[trained, frozen]` of equal shapes is refused too, since nothing tells the two apart.

**Test.** `test_a_frozen_tensor_in_a_list_is_not_taken_for_the_baseline` failed before the fix.
