# After a failed write, a trainer counted a sum that its model lacked

**Found by.** A model-run test of [the fix to failed writes](failed-write-publishes-unrecorded-model.md), which caused it.

**How it showed.** The write of `lineage.json` failed for the last sum, and the program called `run(1)` again. It returned the initial model, with a `sum_count` of 1.

**Cause.** That fix restored the model after a failed write, but not the count of sums or the next round.

**Fix.** It restores both, so the count is that of the model, and the second call cannot return without the sum.

**Test.** `test_a_sum_whose_write_failed_is_not_counted` in `bindings/python/tests/test_lineage.py`.
