# Two failed nodes outvoted 1,000 members

**Found by.** A model-run test of training.

**Symptom.** `FaultTolerantFedAvg` discarded a published mean after two nodes failed, and the run ended normally.

**Cause.** `OnesumWorkflow` passed all members as one result, but each failure by itself, so the strategy computed a completion rate of 1/3.

**Fix.** `merge_failures` passes failures at the scale of the result: one for each `member_count`, rounded up. A strategy with a `completion_rate_fit`
has that threshold applied to the true counts. A discarded mean is logged.

Rejected: passing at most one failure always gives a rate of 1/2, so a threshold of 0.6 would still never train. Passing none breaks
`accept_failures=False`. Repeating the result for each member costs 28,000 copies of the model.

**Test.** `test_failures_count_against_all_members`. Three of its cases lost the mean before the fix.

**Cost.** A custom strategy sees fewer failures than there were. The log has the count.
