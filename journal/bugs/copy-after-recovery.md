# A copy from just after a recovery published rounds again

**Found** by a model-run test of replica faults. A one-host directory was copied between `onesum recover` and the next start. Restored later, it published round 1,000,001 with another sum.

**Cause.** Its replicas held copies of the earlier epoch's states, exactly as after a legitimate recovery of a moved directory. Its ledger had no announcement, which counted as permission to generate a ratchet.

**Fix.** `recover` writes the record `permit`, with the epoch's digest and the ledger's id. An aggregator starts a generation only if both match, and the ledger records no ratchet.

That alone left the cluster backend open, because a file copy of etcd keeps its cluster id. So on one host `recover` also writes a bound [permit file](init-copy-publishes-twice.md) for each replica,
and a copy of that file excludes its epoch. Each host also remembers, until its reboot, the epochs in which its replica has held a ratchet.

**Tests.** `copy_from_just_after_a_recovery_halts` and `copy_with_etcd_from_just_after_a_recovery_halts`.
`copy_with_etcd_from_just_after_a_recovery_halts` fails without the fix.

**Cost.** A deployment that is copied after `recover` and before its next start needs another `recover`.
