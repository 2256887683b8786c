# A drill from an etcd snapshot used the live bucket

**Found by.** A model-run test of [the bindings](drill-deletes-live-checkpoints.md), on real processes.

**How it showed.** A drill restored an etcd snapshot with the live token and peer URLs, and was recovered. It bound the live bucket, whose checkpoints it would have deleted.

**Cause.** Its ledger had the live one's id and records, and a bucket followed a ledger of the same id into a new epoch.

**Fix.** With etcd, a bucket follows no new epoch until `restore --take-over-stores`. A drill needs a recovery, since it has replicas of its own.

**Cost.** A real recovery with etcd and a bucket needs that command too. `recover` and `/readyz` name it.

**Test.** `store_binding::a_recovery_on_an_etcd_snapshot_with_the_same_id_must_take_over_the_bucket`.

**Rejected.** A heartbeat or a ledger position in the bucket: a drill just after the live task's stop has all that the bucket has seen. Raft's index: a disk copy keeps it.
