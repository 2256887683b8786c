# With a `clip_norm`, a Flower list `[trained, frozen]` of equal shapes was refused

**Found by.** A model-run test of [the fix for `[frozen, trained]`](flower-frozen-list-corrupts-model.md), which caused it.

**Symptom and cause.** A run that used to get the right mean ends with a `ValueError` before training, since `check_list_indexes` cannot tell the two lists apart.

**Fix.** Only the strategy knows where the trained tensor belongs, and its first result shows it. So the run is no longer refused in advance. If the strategy leaves the schema's index unchanged and changes
a later one of the same type and shape, the run ends before that model is used. A schema can now name any indexes, so `[frozen, trained]` works with `{"1": trained}`.

**Cost.** The wrongly named list is found after one round instead of before it.

**Test.** `reproductions/training/flower-trailing-frozen-tensor-is-refused.py`, and `test_a_frozen_tensor_in_a_list_is_not_taken_for_the_baseline` for both orders.
