# After `onesum confirm`, one replica down kept most tasks from starting

**Found by.** A model-run test of the replicas.

**How it showed.** With 40 tasks, about 30 stayed unready at restarted aggregators until the stopped replica returned.

**Cause.** The command confirmed only the first three replicas that answered, which differed between tasks. The fourth was [never confirmed by its peers](idle-task-blocks-confirmation.md).

**Fix.** The command confirms every replica that answers, and peers count for each task on its own.

**Cost.** The command waits up to 2 s for each task if a replica hangs.

**Test.** `the_operator_confirms_every_replica_in_every_task` in the aggregator's `tests/replica_health.rs`.
