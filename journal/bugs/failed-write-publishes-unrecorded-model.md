# After a failed write, a trainer published a model that its lineage lacked

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** The write of `lineage.json` for a reshape failed once. The trainer still published the reshaped model, and after its restart skipped that round's sum as another trainer's.

**Cause.** A step is applied in memory before it is written, and its models stayed after the error. The trainer's retry found one there.

**Fix.** After a failed write, `Training` returns only the recorded models, and refuses further steps until it is opened again.

**Cost.** None.

**Test.** `test_a_step_whose_write_failed_gives_no_model_to_publish`.
