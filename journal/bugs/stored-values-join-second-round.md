# An encoded update's stored values joined a second round

**Found by.** A model-run test of the clients.

**Symptom.** With noise or a metric, `update.values` as a plain array was "not saved" in its own round, and got a receipt in the next.

**Cause.** The encoded form was recognized by its tensors' values, and the plain form by all values.

**Fix.** Each attempt has the hash of all values as they were offered, and [any equal hash](same-tensors-twice.md) identifies an update.

**Cost.** 90 bytes for an attempt with noise.

**Test.** `the_stored_values_of_an_encoded_update_are_that_update` in the client's `repeated_tensors.rs` failed before the fix.
