# A larger `clip` or `max_weight` raised the first task's bound

**Found by.** A model-run test of the fix of [delegate-raises-norm-bound](delegate-raises-norm-bound.md), which was incomplete.

**How it showed.** A delegate reshaped `default` with 10,000 times the `clip` or the `max_weight`, and one device then moved the mean 300 times as far as the pinned schema permits.

**Cause.** The aggregators compared only `clip_norm`, and took a missing one for infinity.

**Fix.** They also refuse a higher `max_weight`, and derive a missing `clip_norm` from the largest clip.

**Cost.** A larger `max_weight` needs a new task. Without a `clip_norm`, the bound still grows with the square root of the dimension.

**Test.** `test_no_schema_raises_what_one_device_can_add_to_the_first_task` in `tests/system/test_reshapes.py`.
