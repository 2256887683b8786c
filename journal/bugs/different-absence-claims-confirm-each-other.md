# Claims of a loss confirmed a false claim of expiry

A model-run test of the clients found it.

**How it showed.** A round's member list was lost. Two aggregators said `outcome_lost`, and one `result_expired`. 12 of 40 audits skipped the round, and exited with 0.

**Cause.** The clients counted all kinds of absence claim together, and then returned the first or the last.

**Fix.** A claim counts only for its own kind, in the Rust and the mobile client. The most frequent kind is the answer. In a tie a loss beats an expiry, which beats a gap,
since each excuses less than the next.

**Test.** `absence_claims_confirm_only_those_of_their_own_kind` and `claims_of_a_loss_confirm_no_claim_of_a_gap` fail without the fix.

**Cost.** If the aggregators disagree while another is down, the answer waits for the retry timeout.
