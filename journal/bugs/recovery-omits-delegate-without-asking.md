# A recovery undid a delegate's changes without asking for its history

**Found by.** A model-run test of delegates' histories, on real processes.

**How it showed.** `recover` succeeded with no question, a retired task signed receipts again, and a new task was gone. Either the delegate had been added and removed since the backup, or the only surviving replica had been down during its changes.

**Cause.** `recover` asked only the delegates of its base state and of the latest policy. It asked none if one replica had any state, however old.

**Fix.** `remove-delegate` stores the replicas' state, the records and the schemas in `DIR/authority/task-history`. It reads them from the replicas and the ledger, so it still needs no aggregator. `recover` asks unless `n - q + 1` members have kept their state, because only that many intersect every quorum.

**Cost.** With one surviving replica of four, or two of six, a deployment with further delegates needs an option for each. A `remove-delegate` that is interrupted must be repeated.

**Test.** `test_a_recovery_keeps_the_changes_of_a_removed_delegate` and `test_a_recovery_asks_for_a_delegate_s_history_if_only_a_stale_replica_survives` in `tests/system/test_task_history.py`.
