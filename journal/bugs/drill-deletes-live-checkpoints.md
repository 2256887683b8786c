# A restore drill deleted the live task's checkpoints

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** A drill had its own ledger and replicas, and the live bucket. After its `recover`, it deleted every checkpoint below
round 1,000,001.

**Cause.** Nothing bound a store to a ledger.

**Fix.** The [binding](added-aggregator-ignores-s3.md) names the ledger, its epoch and its generation. Within an epoch the replicas name
one ledger, so a store follows a higher generation by itself. Another ledger in another epoch may only read, until `restore
--take-over-stores`.

**Test.** `store_binding::a_recovered_copy_uses_the_store_of_the_original_only_after_taking_it_over`.
The test fails without the fix.

**Cost.** A real loss of both the ledger and the replicas, with a surviving bucket, needs that option. Directories beside a SQLite file are
bound by their relative path, so a copy of `DIR` does not. A drill whose etcd has the live token and peer URLs has the live ledger's id, so a bucket also needs
the ledger's record of it. Such a drill from an etcd snapshot has that
record too. That was [fixed later](snapshot-drill-uses-live-bucket.md).

**Rejected.** A heartbeat in the store instead of the option. A drill during an outage of the live task would then have destroyed its open
round.
