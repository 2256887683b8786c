# An old snapshot forgot the largest retention

**Found by.** A model-run test of an earlier fix, on real processes.

**How it showed.** One node's `retained_rounds` was raised after an etcd snapshot. After its restore, a node with the smaller value deleted retained results.

**Cause.** Only the ledger held the settings, and the snapshot's record was old enough to permit deletion.

**Fix.** The replicas' mark holds the largest setting, and the latest round in which any was written. A ledger with a smaller setting and an earlier round gets it back, as it does a
model, before it advances. Each change of the largest value raises that round, so an operator can still lower it.

**Cost.** About 30 bytes in a mark. A recovery that loses the setting still has only the delay of a new record.

**Test.** `the_largest_setting_outlasts_a_rollback_or_the_loss_of_the_ledger` in the aggregator's `tests/retention.rs`. The older test of that delay now restarts the same node with
the smaller value, since the mark would otherwise bring the larger one back.

**Rejected.** Restarting the delay after a restore. It lasts as many rounds as the *smaller* setting, so a node that stayed down for two rounds lost its results all the same.
