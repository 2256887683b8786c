# Two tensors that swapped their values counted as one update

**Found by.** A model-run test of [the hash of the tensors](same-tensors-twice.md).

**Symptom.** The second update was refused as reused or, with noise, replaced by zero.

**Cause.** The hash ignored the tensors' order and names.

**Fix.** It covers each name.

**Cost.** A renamed tensor is a new one.

**Test.** `only_the_nonzero_tensors_names_and_elements_change_the_hash`, which fails without the fix.
