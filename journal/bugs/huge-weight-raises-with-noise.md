# With noise, a weight of 2^32 was refused

**Found by.** A model-run test of the clients.

**Symptom.** `encode` raised, although with noise no error may depend on the data.

**Cause.** The binding converted the weight to 32 bits before the schema could limit it.

**Fix.** With noise the conversion saturates. A later reading found the same limit in the parser of `onesum submit --weight`, which now takes 64 bits.

**Cost.** None.

**Test.** `test_any_excess_weight_counts_as_max_weight` failed before the fix. `safetensors_files_go_through_a_round_with_noise_and_metrics` passes that weight to the command line.
