# Devices failed with `stale_round_keys` while the ledger refused writes

**Found by.** A run of 3,000 new seeds of the deterministic simulation, as seed 701959 of `cfa5e4ac`.

**How it showed.** All four replicas joined again in turn, while the ledger's disk was full. Four devices failed with "too few enclave replicas can open their envelope".

**Cause.** After a join, an aggregator fetches the round's new announcement, writes it to the ledger, and only then serves it. Each write failed, so the aggregators served the replaced keys for 8 s.
A device prepares its upload again twice, and got the same keys each time.

**Fix.** An aggregator serves the replacement of an outdated announcement as soon as it has verified it. The ledger's copy only saves other nodes a call to the replicas, and a conflict already left the ledger without it.

**Cost.** After a failed write, each other node asks the replicas itself.

**Test.** `a_node_announces_the_key_of_a_joined_replica_while_the_ledger_refuses_the_announcement`, in `crates/onesum-aggregator/src/tests/announcements.rs`.
