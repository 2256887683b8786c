# An unconfirmed idle task stopped the results of a busy one

**Found by.** A model-run test of the replicas.

**How it showed.** After a power loss, devices confirmed only the busy task. Two hosts then rebooted, and that task got no further outcome, although 1,100 devices uploaded. Restarted aggregators never started it.

**Cause.** A peer counted only if it was confirmed in every task. With two confirmed replicas, the aggregator did not count devices either.

**Fix.** A peer counts if it is confirmed in the task at hand, as the enclave's own rule says. Devices are counted whenever the peers leave less than a quorum confirmed.

**Cost.** None.

**Test.** `peers_confirm_a_task_although_an_idle_one_is_unconfirmed` in the aggregator's `tests/replica_health.rs`.
