# With a `clip_norm`, a Flower list `[trained, frozen]` of equal shapes is refused (open)

**Found by.** A model-run test of [the fix for `[frozen, trained]`](bug-flower-frozen-list-corrupts-model.md), which caused it.

**Symptom and cause.** A run that used to get the right mean ends with a `ValueError` before training, since `check_list_indexes` cannot tell the two lists apart. The fix stays, because the other list got a wrong model.

**Not tried.** An option that names the schema's indexes.

**Test.** `reproductions/training/flower-trailing-frozen-tensor-is-refused.py`, an expected failure.
