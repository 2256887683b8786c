# `verify-model` accepted invented tensors without reporting them

**Found by.** A model-run test of training, on real processes.

**How it showed.** An archive got a `reshape` step to the schema that it already had. A model with 1,004 invented values then passed, with the honest model's report.

**Cause.** The replay accepted that step, and the report listed a reshape only if the digests of the schemas differed. Likewise, it omitted a reshape that rounds had trained on and that no sum had completed.

**Fix.** The replay refuses a reshape to the current schema. The report lists each reshape whose model a round was trained on.

**Cost.** None.

**Test.** `no_template_enters_a_model_or_a_round_unreported` in `onesum-training`.
