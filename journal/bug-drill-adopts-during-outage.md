# A drill on the live replicas takes over during an outage (open)

**Found by.** A reading of the code, and then the test below.

**How it shows.** A drill with a copy of the ledger names the live replicas. While every live aggregator is down for 8 s, its `restore` succeeds. The live task then needs
its own `restore`, and loses its open round if the drill's aggregators ran.

**Why it stays.** A real restore after the loss of the ledger has the same inputs: another ledger, the same replicas, and no answer from the old one. A longer wait only moves
the limit, and delays every real restore. An option that each adoption needs would be in the drill's commands too.

**Test.** `a_drill_on_the_live_replicas_is_refused_while_every_aggregator_is_down` in the aggregator's `tests/known_issues.rs`, an expected failure.
