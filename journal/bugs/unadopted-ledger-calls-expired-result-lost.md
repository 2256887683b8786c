# An aggregator on an unadopted snapshot called an expired result lost

**Found by** a model-run test of recoveries under load.

**How it showed.** Until `onesum restore`, the node answered the final `outcome_lost` for a round that had expired after the snapshot.

**Cause.** It compared the missing file with the boundary of a ledger that the replicas had contradicted.

**Fix.** Until it has finished its start, which includes the comparison with the replicas, it answers `unavailable`.

**Failed attempt.** Asking only whether the node had recorded a mismatch. The test still got `outcome_lost`.

**Cost.** A node that cannot start gives no final answer for a result that is really lost.

**Test.** `a_node_on_an_unadopted_snapshot_calls_no_expired_result_lost` in the aggregator's `tests/retention.rs`.
