# A drill on the live replicas takes over during an outage (fixed later)

**Found by.** A reading of the code, and then the test below.

**How it shows.** A drill with a copy of the ledger names the live replicas. While every live aggregator is down for 8 s, its `restore` succeeds. The live task then needs
its own `restore`, and loses its open round if the drill's aggregators ran.

**What can be undone.** The adoption itself, also if the drill shares the stores: after the live task's `restore`, its round with 1,000 receipts is published. That is now tested, by
`the_adoption_by_a_drill_is_undone_without_loss_if_no_aggregator_has_run_on_it`. The loss comes later, when a drill's aggregator has the replicas certify the abort.

**Why it stays.** If the live ledger is down too, a real restore has the same inputs: another ledger, the same replicas, and no answer from the old one. It must succeed, so the drill does. These options were worked through, and none was built:

| Option | Why not |
|---|---|
| Keep the checkpoints that the drill's maintenance deletes | It deletes only those of rounds with an outcome, and no outcome may be reissued. |
| Let an adopted ledger skip the round instead of aborting it | Rounds finalize in order, so a real restore would publish nothing until the abort. |
| Wait longer, before the adoption or the abort | It only moves the limit, and delays every real restore. |
| Require an option for an adoption that loses receipts | Under load every real restore loses some, so the option would be in the drill's commands too. |
| Go by the ledger's record of endpoints, or by a recovery's scope, as for [a recovered copy](drill-still-erases-live-ratchet.md) | They tell a process that an operator ran from one that only has a wrong setting. Here the operator runs `restore` in both cases, and a real one may have new endpoints. |
| Put the ledger's endpoints in the mark, and refuse while that ledger answers and covers the watermarks | This would work while the live etcd is up and the drill can reach it. It needs a new version of the mark, and does not cover a power loss or SQLite on another host. It is the one to try next. |

**Test.** `a_drill_on_the_live_replicas_is_refused_while_every_aggregator_is_down` in the aggregator's `tests/known_issues.rs`, an expected failure.

**Later.** With the [cluster map](../cluster-map.md), `restore` adopts nothing, and only `onesum activate` does. The test is `test_a_restore_that_names_the_live_replicas_takes_nothing_over`.
