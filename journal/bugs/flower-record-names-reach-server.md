# The names of private Flower records reached the server

**Found by.** A model-run test of Flower.

**Symptom.** A node that named a record after a label in its data sent that name with an empty record.

**Cause.** The filter removed values, but kept every record.

**Fix.** A record without a public value is dropped, except the two fixed ones that the legacy server reads.

**Test.** `test_a_record_without_public_values_is_not_named` failed before the fix.

**Cost.** None.
