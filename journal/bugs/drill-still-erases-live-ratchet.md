# A recovered file copy of etcd erased the live ratchet

**Found by.** A model-run test of [the fix for a drill's ledger](drill-ledger-erases-live-ratchet.md).

**Symptom.** With a drill's endpoints, `add-store`, an unforced `recover`, or the start of an aggregator on a file copy moved the live replicas into the drill's epoch.

**Cause.** The two commands lacked the comparison with the replicas' mark. A file copy passed it, since it has the original's id.

**Fix.** With etcd, an equal id proves nothing. A marked replica enters an epoch only through `recover`, through an aggregator in that recovery's scope, or after two other replicas.
`recover` and `add-store` compare without moving a replica, and refuse a ledger whose epoch has a ratchet while three replicas are outside it. On one host, `recover` also refuses endpoints that the ledger has never recorded.

A reading of that fix showed that a replica with a new disk has no mark, so it still entered the drill's epoch, which stops the live aggregators. Two of its peers now decide for it.

**Rejected.** The finder's rule that a ledger with a ratchet moves only the absent replica. It misses a drill that has started no aggregator, and locks out one replica that returns with a disk from before the recovery.

**Cost.** With etcd, three replicas that are reverted to before a recovery need `recover --force`. An aggregator that sees a one-host directory under another path needs a `recover` while the replicas run.

**Tests.** `no_process_on_a_recovered_file_copy_of_etcd_moves_a_replica`, which fails without the fix, and `aggregator_on_the_recovered_ledger_of_a_drill_moves_no_replica` for `recover` on another id, and for the new disk.
