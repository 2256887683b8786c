# Replicas that returned to their former hosts published again

**Found** by a model-run test of replacements. All four replicas moved, two at a time, and round 1 was published.
The operator then started the former directories with a copy of the storage, and round 1 got a second sum.

**Cause.** It was first taken for a case of [the reverted memory image](memory-image-publishes-twice.md), in which no host can know anything. That was wrong.
Of any three former replicas, the first to be replaced had its successor registered at one of the other two. But a start with `predecessor.stopped` claimed only a restart,
so the state that it replaced was still of the latest generation, and could itself restart with two peers.

**Fix.** Such a start begins a generation, and still needs only two peers. A replaced state needs three current peers, with or without `predecessor.stopped`.
Two replaced states therefore halt the task, and `onesum status` says why. One replica can still go back.

**Rejected.** Beginning the wait of a reboot at each adoption of a ledger. It would delay every restore, and miss a file copy of etcd, which needs no adoption.

**Test.** `replicas_that_return_to_their_former_hosts_form_no_quorum`.

**Cost.** None for a healthy task. The rule is in the enclave, so it holds for replacements that follow the upgrade.
Two former hosts together with a replica that is declared new are still two reverted replicas.
