# A reshape that never had a sum stopped the trainer at the next one

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** A reshape added a tensor with the wrong type or size, and its rounds aborted. After a second reshape had corrected it, a trainer without `initialize_model` exited at every start.

**Cause.** The [fix for two pending reshapes](second-reshape-wedges-trainer.md) built the zero template from every pending model, so it took the tensors and types of a reshape that never completed.

**Fix.** The zero template comes from the current model alone. A sum that completes a reshape ends each later pending reshape with a zero template, and the trainer records that again from the new model.

**Cost.** A model that is published before the earlier reshape completes lacks a tensor that only the earlier schema has. The lineage keeps that tensor. An `initialize_model` that returns only zeros may be called again.

**Test.** `a_zero_template_takes_no_tensor_or_type_from_a_reshape_without_a_sum` and `a_zero_template_removes_no_tensor_that_an_earlier_pending_reshape_trains` in `onesum-training`.
