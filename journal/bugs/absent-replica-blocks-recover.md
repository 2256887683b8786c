# The absent replica's disk blocked a recovery

**Found** by a model-run test of [the permits](copy-after-recovery.md). With replica 3's directory read-only, `recover --without-replica 3` failed.

**Cause.** It wrote a permit for every replica.

**Fix.** Only the participants of the generation get one.

**Test.** `stopped_deployment_recovers_without_a_replica_that_is_gone`.

**Cost.** None.
