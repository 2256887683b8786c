# A rerun from stored values did not learn that zero was sent

**Found by.** A model-run test of [the fix for repeated tensors](noise-repeat-leaks.md).

**Symptom.** The receipt had `is_repeated` false, although the round held the zero update.

**Cause.** The flag was read only for an update with noise, and a plain array has none.

**Fix.** It is read from the receipt's attempt for every update.

**Cost.** None.

**Test.** `a_rerun_from_stored_values_learns_that_zero_was_sent` failed before the fix.
