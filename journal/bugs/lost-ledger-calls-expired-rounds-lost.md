# After a restore or a recovery, expired rounds were reported as lost

**Found by.** A model-run test of chained operator's procedures, on real processes.

**How it showed.** After the restore of a backup older than `retained_rounds`, `backup` printed that every store had lost rounds that had only expired.
After `recover` on an old copy of the ledger, such rounds answered `outcome_lost`, and `audit` failed.

**Cause.** The boundary was lost with the ledger. The backup's own stops at the first stored result, which `restore` had brought back. The aggregators' counts no round in a gap.

**Fix.** The reports of `backup` and `restore` use the boundary that follows from the settings, as the aggregators do; pruning keeps the recorded one.
A missing result counts as expired if the round `retained_rounds` after it is in a gap of the same epoch and has a certificate. Nothing more is deleted.
My first fix applied that rule only to requests, and the finder's script still failed at `backup`.

**Cost.** One more read of the stores for a missing result before or in a gap.

**Test.** `a_restored_result_does_not_make_a_backup_report_expired_ones_as_lost` in the aggregator's `tests/retention.rs`, and `reproductions/recovery/gap-hides-expired-rounds.py`. Both also require a retained result to be reported as lost.
