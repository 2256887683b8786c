# Repeating `add-store` and `remove-store` without replicas hid a lost store

**Found by.** A reading of [the journal](lost-store-change-goes-unnoticed.md), and then a model-run test on real processes.

**How it showed.** A task moved from store-0 to store-1, and published a round. An earlier etcd snapshot was restored, and both commands were repeated while the replicas were down.
The task became ready on store-2, and the round answered `outcome_lost`.

**Cause.** The ledger then had the mark's number of changes, and its removed id.

**Fix.** `remove-store` needs the answers of two replicas, of which one holds the latest mark. Additions alone hide no lost removal, so `add-store` still works on a stopped deployment.

**Cost.** No store can be removed while three replicas are down.

**Test.** The end of `store_binding::a_snapshot_does_not_return_the_task_to_a_removed_store`.
