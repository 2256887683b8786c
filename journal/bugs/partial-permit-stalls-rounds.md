# A roster change with one permit stopped all outcomes

**Found by.** A model-run test of the runbooks on separate hosts.

**How it showed.** One replica's host was silent, and one administrator had permitted `replace-replica`. No round got an outcome until the last permit, and with rounds of 3 s uploads stopped too.

**Cause.** The command proposed the change five times a second. The permitted replica voted for it, so the finalizer, which needed all three live replicas, met a conflict. It waited for the silent replica before its next ballot, and the command always took that ballot first.

**Fix.** A roster change is proposed only once a quorum of members shows the permit, through an offer that spends no vote. A proposer also no longer waits for the vote of a replica whose last probe failed.

**Cost.** One more round trip for each attempt at a roster change.

**Test.** `roster_change_with_too_few_permits_takes_no_vote_while_a_replica_is_silent` in the quorum's `rosters.rs`.
