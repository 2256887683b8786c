# An update of another schema joined a round

**Found by.** A model's reading of the mobile binding.

**Symptom.** `prepareUpdate` took tensors that a participant of another task had quantized, with the same size and four times the `clip`. The task would decode them at the wrong scale. Rust's `prepare_upload` did the same.

**Cause.** Only an update with noise carried its schema's digest. Python and the command line check the schema themselves.

**Fix.** Every encoded update carries it, and the check that all clients share refuses it for a task that pins another. A task without a schema decodes nothing, and still takes it.

**Cost.** None.

**Test.** `update_of_another_schema_is_refused_and_stays_usable` and `an_update_without_noise_is_refused_by_a_task_of_another_schema` failed before the fix.
