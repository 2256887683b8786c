# A stored gap survived `outcome_lost`

**Found** by a model's reading of the mobile binding.

**Cause.** `ROUND.gap` makes `verifyResult` report an abort. A later download that ended with `outcome_lost`, which says that the round had a certificate, left it.

**Fix.** That download deletes it. Deleting it at the start of each download would break a concurrent `verifyResult`. **Cost.** None.

**Test.** `a_lost_outcome_removes_a_stored_gap`.
