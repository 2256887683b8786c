# A round closed before an announced deadline

A model-run check of request histories found it.

**How it showed.** One follower lost the ledger for 6 s. The round closed about 3 s before the deadline that this node had given to devices.

**Cause.** One estimate of the intake time served two purposes. For the close it must be a lower bound, so a node stops it when the ledger fails. For devices it must be an
upper bound, because the leader may count on. From reading, the reverse happens too: a follower that counted through the leader's short outages is ahead of it, and moves the clock forward
when it takes over.

**Fix.** `rounds/current` and the check-in use an upper bound, which runs with the monotonic clock whatever fails. Only a new clock record lowers it: that record was computed
after its predecessor was committed, which bounds its age. A node cuts its lower bound to the same limit, and so keeps no lead.

Answering `unavailable` while the estimate is stopped would have covered the first case only.

**Tests.** `the_announced_time_runs_on_while_a_node_cannot_read_the_ledger` fails without the fix. `no_round_closes_before_a_deadline_that_any_node_announced` checks 200 seeded
schedules of outages and restarts on three nodes, with no tolerance.

**Cost.** The announced time is about 0.1 s short, and after an outage or a start up to about a second for the rest of the round.

**A first attempt** took the first record after a start as current. A model-run load test then saw a restarted node announce a deadline 0.72 s after the close. That record now
counts as 2 s old until two later ones have been seen.

**What remains.** From reading, a node whose watch delivers a round's opening late can announce up to half a second too much. That is within the clients' margin of 1 s, and was not reproduced.
