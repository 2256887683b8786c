# A node that missed a disk change counted checkpoints on the mount point

**Found by.** A model-run test of [the disk marker](short-missing-mount-aborts-round.md), on real processes.

**How it showed.** One aggregator bound the empty mount points. When the mounts were missing again, another signed 1,000 receipts there, and the round was aborted without an operator.

**Cause.** The new binding has the name of the old one, and a node watched `disk-changes/` only once it knew of a record. So it never inspected the store again.

**Fix.** A node always watches that directory, and expects it to be empty while it knows of no record.

**Cost.** One more listing in each check of a store.

**Test.** `a_node_notices_the_first_disk_change_that_another_has_recorded` in the aggregator's `tests/store_faults.rs`.
