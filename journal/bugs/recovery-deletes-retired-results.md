# A recovery deleted the results of the retired first task

**Found by.** A model-run test of restores.

**How it showed.** After `default` had ended, any `onesum recover` expired its seven oldest retained rounds, and the stores deleted their sums.

**Cause.** The start of an epoch deleted `head/last-round`. The head then counted the retirement's seven empty rounds towards retention, and the next retirement recorded that boundary for good. A lost ledger that adopted the last outcome before the retirement had the same race.

**Fix.** Each write that moves the pending round by several rounds also writes the last round from the certified state. A retirement records no boundary. See [a task's history](../task-history.md).

**Cost.** None.

**Test.** `test_the_empty_rounds_of_a_retirement_expire_no_result_after_any_loss` in `tests/system/test_task_history.py`.
