# With noise, an overlap gave a false `ConflictingUpdate`

**Found by.** A model-run test of [the fix for overlapping submissions](overlapping-submit-reports-budget.md).

**Symptom.** A call waited for round 2, while another saved other tensors in round 1. It reported a conflict in round 1 instead of its `WrongModel`.

**Cause.** After any error it took the round of the other call's attempt.

**Fix.** It only looks up that attempt's receipt, and keeps its own error unless the receipt is for its update.

**Cost.** None.

**Test.** `an_overlapping_submission_of_other_tensors_keeps_its_own_error`, which fails without the fix.
