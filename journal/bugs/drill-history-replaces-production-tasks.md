# A delegate's change on a test copy replaced the original's tasks

**Found by.** A model-run test of delegates' histories, on real processes.

**How it showed.** A delegate changed a task on a recovered copy of the deployment. A later recovery of the original took the copy's tasks from that delegate's history: a retired task was active again, and a new one was gone.

**Cause.** [The fix that added delegates' histories](recovery-drops-task-changes.md) caused it. The copy has the same deployment id, so it shares the history's directory. Its state has a higher `recovery_count`, so it deleted the original's earlier files, and the recovery preferred it as its base.

**Fix.** A file's name includes the digest of its last recovery, and a write deletes only the earlier states of that epoch. `recover` ignores, with a warning, a state whose last recovery is unknown to the ledger, the stores, the replicas and `DIR/authority`. It still takes a higher `recovery_count` than that state's.

**Cost.** A history keeps one file for each epoch with a change. If every other record of a real recovery is lost, a delegate's state after it looks like a copy's, and is ignored too. The runbook therefore has the operator back up `DIR/authority` after a recovery.

**Test.** `test_a_recovery_ignores_a_delegate_s_change_on_a_recovered_copy` in `tests/system/test_task_history.py`.
