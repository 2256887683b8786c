# A second reshape stopped the trainer for good

**Found by.** A model-run test of training, on real processes.

**How it showed.** The first sum of one reshape followed the first model of the next. Every start then raised `SchemaMismatchError`.

**Cause.** A lineage held one pending reshape, so publishing ahead replaced the schema of an earlier round.

**Fix.** A lineage holds one pending reshape for each schema, and a certified outcome's digest selects among them. If it has none for a certified sum, the trainer records one then.

**Cost.** The checkpoint has a new layout, and the previous one is still read. Each step builds one model for each pending reshape.

**Test.** `each_sum_reaches_its_own_elements_through_two_pending_reshapes_and_a_recovery` in `onesum-training`, and `tests/system/test_trainer_kills.py`.
