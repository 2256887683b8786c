# Without `--wait`, a check could wait forever

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** The only URL served round 2's outcome, and answered `outcome_pending` for round 1's. `check`, `result` and `audit` still ran after 75 s.

**Cause.** The request for a predecessor turned into an unbounded wait, in which each `outcome_pending` counted as a valid reply.

**Fix.** A certificate proves its predecessor, so `RequestError::disprove_denial` makes that reply, and `task_retired`, a temporary failure under the usual timeout. Phones do the same.

**Cost.** None.

**Test.** `a_withheld_predecessor_fails_the_call_and_is_no_end_of_the_chain` and `no_denial_of_a_receipt_s_round_deletes_the_receipt`.
