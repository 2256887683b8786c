# After a restore, the service denied a round that it had published

**Found by.** A model-run test of restores.

**How it showed.** A task published a round and ended after the last backup. After the loss of the ledger and the stores, that round answered `task_retired`: "has no round 2".

**Cause.** The catalogue took a task that the log lacked for one that a recovery had dropped, and made the backup's last outcome its last round.

**Fix.** The last round comes from `deleted_tasks` of the state or of a link. The final head of an ended task counts every round up to it as finished, so a missing certificate is `outcome_lost`.

**Cost.** The ledger has the new key `head/final`.

**Test.** `test_the_rounds_of_a_task_that_ended_after_the_backup_are_lost_and_not_denied` in `tests/system/test_task_history.py`.
