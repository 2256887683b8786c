# On separate hosts, a copy from just after a recovery can publish again

**Found** by a model-run test of [the ledger's permit](bug-copy-after-recovery.md). It is open, and `reproductions/known/separate-hosts-copy-after-recovery.py` shows it.
etcd's files were copied after `recover`, while the replicas were down. All machines were later restored from backups, and round 1,000,001 got a second sum.

**Cause.** A file copy of etcd keeps its cluster id, so it carries the permit. `recover` cannot write permit files to other hosts, and new hosts remember nothing.

**Fixes to try.** `recover` could wait for the replicas and relay the generation itself, so that no permit is ever stored. That needs their ports to be reachable from the authority, and ends recoveries of stopped hosts.
An expiry of the permit would close the late restore, but not this script's immediate one.
