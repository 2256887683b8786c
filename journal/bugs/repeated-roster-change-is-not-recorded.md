# A repeated roster change was missing from the authority's directory

**Found by.** A model-run test of keys and upgrades.

**How it showed.** `rotate-owner-keys` was interrupted, completed by the aggregators, and repeated. After the loss of every host, `recover --backup` refused the only owner keys that were left.

**Cause.** Only the call that made a change stored the chain.

**Fix.** Every command that connects to the replicas stores the latest chain, before its step and after it. The stored chain is never replaced by an earlier one.

**Cost.** None.

**Test.** `test_a_change_that_the_aggregators_completed_survives_a_rebuild`.
