# A restarted trainer added each mean to the wrong tensor

**Found by.** A model-run test of training, on real processes.

**How it showed.** After a reshape back to the first schema and a restart, `query` got the mean of `key`. The trainer published that model, and `verify-model` then refused the lineage.

**Cause.** Two schemas with one digest can list their tensors in different orders. The checkpoint had one order and `schema.json` the other, and `apply_mean` paired tensors by position.

**Fix.** `apply_mean` pairs tensors by name.

**Cost.** None. A lineage that already has a swapped mean continues from its checkpoint, and still does not verify.

**Test.** `each_sum_reaches_its_own_elements_through_two_pending_reshapes_and_a_recovery` in `onesum-training`, and `tests/system/test_trainer_kills.py`.
