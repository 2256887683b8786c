# On a full disk, `configure --retained-rounds` failed

**Found by.** A review of the cluster map, and then a test with a whole one-host deployment on one full disk.

**Cause.** The retention moved from each aggregator's file into the cluster map. A change of the map must be written to a store, the ledger and three
replicas, so the remedy for a full disk needed space. The earlier reproduction still passed, because its restart released the ledger's reserve, and no upload used that space.

**Fix.** Maintenance keeps a second reserve of 4 MiB. Only `configure --retained-rounds` deletes it, and only if less than 4 MiB is free.
The first version did so after the comparison with the replicas, which was too late: opening the ledger already writes.

**Cost.** 4 MiB. Uploads compete for the freed space while the command runs. Store servers and etcd on a full disk have no reserve.

**Test.** `tests/system/test_full_disk.py`.

**Rejected.** One reserve for both purposes: the replicas must run before the command, and the aggregators that start with them take the space. Deleting results before the map is
stored: a rollback of the ledger would then report them as lost.
