# `recover --force` stopped a running deployment and then failed

**Found by.** A model-run test of the README's known limits.

**How it showed.** With four tasks and rounds of 1 s, the command failed after a minute because a replica held a later state. The deployment stayed down until a repeat.

**Cause.** The command signs the state that it has inspected, and only the signed request stops the aggregators. A replica refuses a base before its own state for good, but the command retried it.

**Fix.** The command inspects the replicas once a second while it waits. If one has passed the base, it signs a new request at once. The first request has stopped the decisions, so the second holds. Halting the task before the inspection was rejected: every later refusal of the command, such as for a silent store, would leave a working deployment halted.

**Cost.** Such a recovery takes two recovery counts, so its first round is 10^9 higher. Separate hosts must permit the second request.

**Test.** `test_a_forced_recovery_succeeds_while_the_log_keeps_deciding` in `tests/system/test_forced_recovery.py`.
