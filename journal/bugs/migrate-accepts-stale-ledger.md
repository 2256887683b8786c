# `migrate` accepted a stale version 1 ledger

**Found by.** A model-run test of recoveries.

**Symptom.** After an earlier snapshot of a 0.1.0 ledger was migrated, round 1 opened again in version 2, and was published without its receipted
member. On separate hosts, with that round already published, no replica started again.

**Cause.** `migrate` compared the ledger only with the replicas' next round. That says nothing of an open round's receipts, and a state on another
host counted as agreeing.

**Fix.** It now reads the evidence that 0.1.0 itself used: the watermarks in the stores. That release wrote one before each receipt, and an empty one
for the next round before each outcome. The latest must be exactly the empty one of the ledger's open round. A later round is refused. Receipts, or stores without that
watermark, are refused too, unless `--abandon-unfinished-rounds` makes the round a public gap. Stores that do not answer are an error.

The other design was to begin version 2 after a gap every time. That does not help on separate hosts, since `first_round` must still be above the
replicas' round, and it would move every healthy task to round 1,000,001.

**Limit.** If the ledger and the stores were restored to the same moment, the open round's receipts leave no evidence, for 0.1.0 either. Finished rounds are then
known only to the replicas, which refuse to start; the manual has the way back.

**Tests.** `ledger_that_has_lost_the_receipts_of_the_open_round_is_refused`, `emptied_stores_do_not_confirm_a_ledger` and
`ledger_from_before_a_published_round_is_refused_on_separate_hosts` failed before the fix.

**Cost.** From 0.1.0, a majority of the stores must run during `migrate`.
