# A restored phone could not renew its privacy budget

**Found** by a model-run test of [the fix for restored budgets](restore-forgets-budget.md), on the JVM. Every preparation threw `PrivacyBudgetExceeded`.

**Cause.** That fix reached the mobile binding before the call that ends the refusal did.

**Fix.** The binding has `renewPrivacyBudget`, and `UploadInfo.isRepeated` for [replaced tensors](noise-repeat-leaks.md). **Cost.** `listUploads` reads the device file for each upload.

**Test.** `restored_directory_has_no_budget_until_it_is_renewed` and `repeated_tensors_are_replaced_under_any_weight`.
Both tests fail without the fix.
