# One silent nameserver stopped the service

**Found by.** A model-run test of deployments with DNS names.

**Symptom.** Restarted aggregators stayed unready, although every name resolved.

**Cause.** The 3 s connect timeout includes the lookup, and the resolver tries the second nameserver only after 5 s. Each attempt began a new lookup, and dropped its answer.

**Fix.** One lookup for each name runs on its own thread, and outlives its caller. A connection waits 250 ms for it, and then uses the previous answer, as it does after a failure.
Replicas, stores, etcd and S3 share it. A longer connect timeout would have slowed every failover, and each new connection would still have taken 5 s.

**Tests.** `reproductions/recovery/dead-nameserver-stops-service.py`, and those of `onesum-transport/src/resolver.rs`.
Without the fix, one unit test hangs, and the other and the script fail.

**Cost.** While lookups are slow, a moved node is found one lookup later.
