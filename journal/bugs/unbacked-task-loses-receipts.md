# The receipts of a lost task got no public abort

**Found by.** A model-run test of the documented limits.

**How it showed.** After a recovery from a backup that preceded a task, a check of that task's receipt failed with `not_found`.

**Cause.** The service had no trace of the task, so it refused its URL key, also for the chain. No verifier gave such a task a gap.

**Fix.** A recovery link that neither continues nor deletes a task puts its rounds in a gap, in both verifiers. After `not_found`, clients fetch the chain under the first task's path. A receipt alone suffices too, since a new process cannot find the task's spec. The rounds of a task that the log has deleted, and whose record is lost, answer `outcome_lost`.

**Cost.** One more request after `not_found` for a created task. Clients of release 0.5.0 still get `not_found`.

**Test.** `test_the_receipt_of_a_task_that_a_recovery_drops_gets_a_public_abort` in `tests/system/test_task_history.py`. `only_the_first_tasks_chain_shows_that_a_recovery_has_dropped_a_task` covers the phone, and `tasks.json` has two vectors.
