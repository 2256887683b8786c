# Open: a hostile aggregator can expire a round's commitments by aborting 20 rounds

**Found by.** A model-run review of the published commitments.

**Symptom.** After a published round, 20 empty rounds are closed within seconds. Their certificates are evidence of the expiry, so an audit passes with `commitments_added: false`. The aggregator can also hold the first round's outcome back until then.

**Cause.** The retention is counted in outcomes, and nothing that is signed has a time.

**Why it stays open.** Adding the commitments matters only if a quorum of replicas colludes with the aggregator, and that quorum signs whatever evidence a rule asks for. None of these was built.

| Option | Why not |
|---|---|
| Count only published rounds | The quorum can certify 20 published outcomes of invented members just as fast. The ledger's head and a backup's manifest would also need that count, which changes their formats. |
| Count only later rounds whose members the client has audited | Honest devices would then set the pace. But each late audit would download 20 member lists, 190 MB with 1,600,000 signatures at full size, and those lists expire too. It needs the same count in the ledger. |
| A time in the outcome | It changes a signed format, and the same quorum signs it. |
| The auditor's own clock | Only an auditor that saw the round pending has a start time, and an honest operator may close 20 rounds at once. |
| Keep the commitments as long as the sum | It takes 162 GB on each store, and the expiry of a sum is an unsigned claim too. |

The audit's answer stays true: it reports that it added no commitments.

**Test.** `test_aborted_rounds_do_not_expire_the_commitments` is an expected failure.
