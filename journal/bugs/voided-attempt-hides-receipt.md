# A void attempt hid its receipt from a rerun

**Found by.** A model-run test of [the fix for a proxy's refusal](proxy-refusal-uses-up-update.md).

**Symptom.** An update got 413 and then a receipt, and its round was aborted. A `submit` that named that round raised `RoundClosedError` instead of returning the receipt.

**Cause.** The search for the attempt that a call repeats skipped every void one.

**Fix.** It finds one in the round that the caller names. Without a receipt the error is `RoundPassed`, also with noise, since the update is not used up.

**Cost.** None.

**Test.** `a_rerun_for_the_round_of_a_void_attempt_learns_whether_it_was_saved` failed before the fix.
