# A backup from before the budget spent without limit

**Found by.** A model-run test of [the fix for restored budgets](restore-forgets-budget.md).

**Symptom.** A device with a budget for one round joined four after a restore, although it detected the copy.

**Cause.** Only a copy that had a budget was refused, and the backup had none.

**Fix.** Every detected copy refuses updates with noise until `renew_privacy_budget`.

**Cost.** A moved device needs that call even if it never had a budget.

**Test.** `a_copy_from_before_the_budget_sends_no_update_with_noise` failed before the fix.
