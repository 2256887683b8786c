# A recovery revived a retired task and lowered a raised floor

**Found by.** A model-run test of the documented limits.

**How it showed.** After the loss of every disk, a recovery from an older backup undid each retirement and reshape since then, without a warning.

**Cause.** A recovery takes the tasks from its base state, and the owners kept only links and policies.

**Fix.** Each change keeps the certified state, the records and the schemas: in `DIR/authority/task-history`, or without `DIR` and from Python in `KEY.history` beside the delegate's key. `recover` prefers the latest state.
If no replica has a state, it refuses until it has each delegate's history, or the owners waive one. An aggregator also archives the state before each record. [The decision](../task-history.md#changes-by-remote-delegates) has the alternatives.

No surviving file shows that a copy of the authority's own `delegate.key` exists, so `recover` cannot know that it should ask for that copy's history. The command and the Python package therefore refuse such a copy, before they change anything.

**Cost.** A change takes three more requests, and writes a file. After the loss of every replica, a deployment with further delegates needs an option for each. A program that uses a copy of the authority's key needs a delegate of its own.

**Test.** `test_a_recovery_from_an_older_backup_undoes_no_change_of_a_task`, `test_a_recovery_waits_for_each_delegate_and_keeps_its_changes` and `test_a_recovery_keeps_a_change_from_python_with_the_authority_s_key` in `tests/system/test_task_history.py`.
`test_a_copy_of_the_authority_s_key_changes_a_task_only_with_the_directory` and `test_a_recovery_asks_for_the_history_of_a_key_that_replaced_the_authority_s` cover the copies.
