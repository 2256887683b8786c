# One aggregator's `task_retired` ended an audit with success

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** One of three URLs answered `task_retired` for each outcome after round 1. `onesum audit` exited with 0 before round 4 in 3 to 7 of 12 calls.

**Cause.** The unsigned refusal was final, and three callers each took its code for the end of the chain.

**Fix.** `task_retired` and `unknown_task` are absence claims, which any aggregator with the data disproves. A wait ends only if most URLs make the claim. `ClientError::is_end_of_chain` is the one test for the end. See [the design](../unsigned-replies.md).

**Cost.** With one of two URLs down, the claim takes 15 s to be believed, and a waiting audit or trainer of a retired task ends with an outage's error instead.

**Test.** `a_follower_reads_the_whole_chain`, `only_a_majority_ends_a_waiting_follower_with_task_retired` and `test_one_task_retired_ends_no_audit`.
