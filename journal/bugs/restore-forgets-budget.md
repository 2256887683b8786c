# A restored device spent its privacy budget again

**Found by.** A reading of the documents.

**Symptom.** A device with a budget for one round joined three, with a restore of its file after each. It detected every copy.

**Cause.** The spending was computed from the history, which the restore had shortened.

**Fix.** A detected copy refuses every update with noise until `renew_privacy_budget`. Setting a budget does not renew it, because apps and `--privacy-budget` set it at every start.
Counting the stored budget as spent, so that a larger one renews it, would have needed no new call. But a backup from before the budget was set or raised would then spend the difference again.

The first version refused only in a copy that had a budget. A model-run test restored a backup from before `set_privacy_budget`, and joined every round. A copy cannot know whether its original got one.

**Cost.** A device that only moved to another disk also needs the renewal, even if it never had a budget. So does a file that an earlier build had found to be a copy.

**Test.** `a_copy_has_no_budget_until_it_is_renewed` in the client's `repeated_tensors.rs` and `a_copy_from_before_the_budget_sends_no_update_with_noise` failed before their fixes. The script that first showed it passed, and was then deleted.

**What remains.** A copy that [cannot be detected](values-leak-across-rounds.md). A copy from before the budget also takes updates without noise, until its app sets the budget again.
