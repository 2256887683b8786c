# An old receipt key counted up to a later retirement

**Found by.** A model's review of the README's known issues.

**How it showed.** With 64 tasks, a key that was retired in round 1 counted in round 2 again after nine more retirements. Its thief could forge receipts for the rounds between.

**Cause.** Each retired key listed every task by its id, at 40 bytes each. To fit the policy, the oldest keys shared the list of a later one.

**Fix.** A [retirement table](../policies.md#the-retirement-table) keeps each key's exact rounds in 6 bytes for each task that had not ended. A full policy drops its oldest key, and extends none.

**Cost.** The policy holds at least 60 retired keys with 64 tasks. The receipts of an earlier key verify only with a bundle from before that.
Clients of release 0.5.0 still read the shared lists. A key whose list that release had already emptied keeps the later rounds.

**Test.** `a_retired_receipt_key_stays_retired_after_later_retirements` and `a_full_policy_drops_its_oldest_keys_and_extends_none` in `crates/onesum-protocol/tests/protocol/receipt_keys.rs`.
`tasks.json` has six vectors, and `epochs.json` two.
