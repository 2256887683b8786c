# One epoch had two ratchets

**Found** by a model-run test of replica faults. In an epoch from `recover --without-replica 3`, replicas 0 to 2 and the ledger lost their disks. After `restore`, all four replicas showed
as up, but a round got no outcome once replica 0 stopped.

**Cause.** `restore` moved the empty ledger to the epoch, and the lack of an announcement permitted a generation. That never asked the absent replica, which still held the first ratchet.
The probe compared no ratchet ids.

**Fix.** Only `recover` [permits the generation](copy-after-recovery.md), so a restored ledger starts none. The generation also fails if the absent replica answers with a ratchet.
And a replica whose ratchet is not [the ledger's](ledger-of-another-ratchet.md) refuses every call, so it does not show as up.

**Test.** `ratchet_of_the_absent_replica_stops_a_second_generation`.
The test fails without the fix.

**Cost.** A generation waits up to 2 s for an absent replica that neither answers nor refuses the connection.
