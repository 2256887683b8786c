# A joined replica showed as healthy while created tasks lacked their seeds

**Found by.** A model-run test of the replicas.

**How it showed.** Three disks were replaced in turn, each after `onesum_replica_up` was 1. A created task lost a round of 6,000 receipts.

**Cause.** The status and the gauge took the need for repair from the first task alone, which was idle.

**Fix.** Both cover every task that has not ended. Only the feeder and the probe's interval use the task's own flag.

**Cost.** A replica shows as `repairing` for as long as any task's repair takes.

**Test.** `a_replica_that_has_joined_is_healthy_only_once_every_task_is_repaired` in the aggregator's `tests/replica_health.rs`.
