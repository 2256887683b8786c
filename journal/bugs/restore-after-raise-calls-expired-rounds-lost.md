# After `retained_rounds` was raised, a lost ledger makes expired rounds look lost (fixed later)

**Found by** a model-run test of the core.

**How it shows.** The setting goes from 2 to 100 after round 10, and the ledger is then lost or rolled back, without a backup. Rounds 1 to 8 answer `outcome_lost` instead of `result_expired`, and `audit` fails.
That ends when they expire by the new value. No retained result is lost.

**Cause.** Only the ledger and a backup hold the boundary. The replicas' mark has the largest setting, from which an earlier boundary follows.

**Options.** The boundary could go into the mark. That changes the mark's format and needs another upgrade step, so it was not done.
Taking the first stored result as the boundary needs no format, but would call rounds expired that the stores have really lost.

**Test.** `a_deleted_result_stays_expired_after_a_raise_and_the_loss_of_the_ledger` in the aggregator's `tests/retention.rs`, an expected failure.

**Later.** The test above now passes, and is no longer an expected failure.
