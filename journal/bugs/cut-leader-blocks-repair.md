# Nobody repaired a store that only the leader could not reach

**Found by.** A model-run test of the running service, on real processes.

**How it showed.** A store missed a result and returned for two aggregators, but not for the leader. It had no copy after 65 s.

**Cause.** The lease of maintenance was renewed whatever its holder could reach.

**Fix.** After two passes in a row that missed a store of the archive, the holder stops renewing it, and goes on until another node takes over.

**Cost.** While a store is down for all, the duty moves about every 20 s, and its holder writes the ledger once a second.

**Test.** `another_node_repairs_a_store_that_the_leader_cannot_reach` in the aggregator's `tests/store_faults.rs`.
At first it passed 3 of 4 runs without the fix, since `close` clears the leader. With deadlines instead, it fails 8 of 8.

**Rejected.** Yielding as soon as the probe fails. A takeover cancels the pass, so a long repair of another store would never end.
