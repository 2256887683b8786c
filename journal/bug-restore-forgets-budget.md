# A restored device spent its privacy budget again

**Found by.** A reading of the documents.

**Symptom.** A device with a budget for one round joined three, with a restore of its file after each. It detected every copy.

**Cause.** The spending was computed from the history, which the restore had shortened.

**Fix.** A detected copy refuses every round while it has a budget, until `renew_privacy_budget`. Setting a budget does not renew it, because apps and `--privacy-budget` set it at every start.
Counting the stored budget as spent, so that a larger one renews it, would have needed no new call. But a backup from before the budget was set or raised would then spend the difference again.

**Cost.** A device that only moved to another disk also needs the renewal. So does a file that an earlier build had found to be a copy.

**Test.** `a_copy_has_no_budget_until_it_is_renewed` in the client's `repeated_tensors.rs` failed before the fix. The script that first showed it passed, and was then deleted.

**What remains.** A copy that [cannot be detected](bug-values-leak-across-rounds.md).
