# With noise, a weight of 2^32 raised in Python

**Found by.** A model-run test of the clients.

**Symptom.** `encode` raised, although with noise no error may depend on the data.

**Cause.** The binding converted the weight to 32 bits before the schema could limit it.

**Fix.** With noise the conversion saturates.

**Cost.** None.

**Test.** `test_any_excess_weight_counts_as_max_weight` failed before the fix.
