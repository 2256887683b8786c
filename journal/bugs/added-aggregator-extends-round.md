# An added aggregator doubled an underfilled round

**Found** in the history, where 2a16045 changed a test instead, and reproduced by a model-run test: round 2 opened 40 s late.

**Cause.** Every start counted as a loss of uploads.

**Fix.** A start counts only if the ledger has a record under the node's name, or none under any name. A restart still counts, also after a drain, since the ledger cannot tell that from a crash.

**Cost.** None.

**Test.** `only_the_start_of_a_known_node_extends_an_underfilled_round`. Undoing 2a16045 was a mistake, which timed out under load: that test's nodes share a name, so its second start is a restart.
The test fails without the fix.
