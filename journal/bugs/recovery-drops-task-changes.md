# A recovery revived a retired task and lowered a raised floor

**Found by.** A model-run test of the documented limits.

**How it showed.** After the loss of every disk, a recovery from an older backup undid each retirement and reshape since then, without a warning.

**Cause.** A recovery takes the tasks from its base state, and the owners kept only links and policies.

**Fix.** `onesum task` with `DIR` keeps the certified state, the records and the schemas in `DIR/authority/task-history`, and `recover` prefers the latest state. An aggregator also archives the state before each record.

A change without `DIR` is still undone if no backup or later command has recorded it, since no surviving file of the operator has it. Pausing every task after a recovery would close that, but needs a delegate's confirmation as a new request of the log. That case is a known issue.

**Cost.** A change with `DIR` takes one more request, and writes to `DIR/authority`.

**Test.** `test_a_recovery_from_an_older_backup_undoes_no_change_of_a_task` in `tests/system/test_task_history.py`. `test_a_recovery_keeps_the_retirement_by_a_remote_delegate` shows the open case.
