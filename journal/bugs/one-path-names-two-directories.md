# One path named two directories

**Found by.** A model-run test of [the bindings](added-aggregator-ignores-s3.md), on real processes.

**How it showed.** With etcd, two aggregators had a directory store with one path, on different disks. Both were ready, and neither could read the other's checkpoints.

**Cause.** An empty directory at a recorded path counted as a replaced disk.

**Fix.** The ledger names a token blob that a node must see in the directory. Only a node that has seen the token may replace it. It first marks the record as contested and waits 6 s,
and any node that still sees the token clears that. So a new host's own directory and a missing mount are refused, and an emptied disk still rejoins by itself.

**Cost.** Only for a directory with etcd: one more ledger read and listing every 2 s, and about 8 s until an emptied one is used. If every node that sees the real directory is down meanwhile,
a former observer with a missing mount wins, and the others are refused when they return. That [lost a round](missing-mount-displaces-directory.md), so the contest is gone, and only an operator replaces a token.

**Test.** `reproductions/recovery/one-path-names-two-directories.py`, and `store_binding::a_missing_mount_is_refused_until_it_is_taken_over`.

**Rejected.** Adding the node's name to the recorded location. It does not notice a mount that is missing after a reboot.
