# `migrate` missed a 0.1.0 ledger that was reverted with its stores

**Found** by a model's reading, and reproduced on the fixture of 0.1.0. The replicas had released round 2, and the ledger and the stores were from before its first receipt. `migrate` succeeded, and began protocol version 2 with round 2.

**Cause.** It compared the ledger only with the replicas' outcomes. Release 0.1.0 could serve a result before any replica had adopted the outcome.

**Fix.** A replica's vote or release counts too, in `migrate` and, for separate hosts, when the replica converts its state.

**Test.** `ledger_and_stores_from_before_a_released_round_are_refused`.

**Cost.** None. Receipts of a round that had not closed are still lost with such a revert, as they are under 0.1.0 itself: its replicas stored nothing about an open round, so no evidence exists.
