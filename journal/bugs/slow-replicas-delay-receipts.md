# With very slow replicas, admitted uploads waited over 3 s

**Found** by the simulation, after [validation took two queries](lying-replica-aborts-round.md). At 133 ms a query, the replicas validate 15 uploads a second, or 11 if one has given a wrong reply.
The `overload` profile was then changed to half of that slowdown, which weakened a fault test. It is restored, and 5 of its first 29 seeds failed with waits of 3.2 to 4.5 s.

| Cause | Fix |
|---|---|
| `Target` took a late verdict among few uploads for base latency, and reopened the window | The wait behind other validations is no base latency. An outage of the replicas and the round trips to them still are. |
| One node kept 16 queries at the replicas, and each query of another node waited 1.5 s behind them | Each queued reply lowers a node's limit, down to 4 |
| A slow upload that was admitted early became complete behind the whole backlog | Queries that have waited 2.5 s alternate with the others |
| Hedges displaced other queries, and left each replica that they overtook idle for 5 s | While replies queue, a hedge waits 1.5 s, and any reply ends its replica's cooldown |
| The minimum window of 16 was late by itself | It is 4 while verdicts are late because of that queue |
| A burst at another node halved the share of a node with a full window | Behind saturated replicas, the window counts half of the rate |

**Wrong guesses.** The first cause was taken for the only one, but its fix alone passed one of the five seeds. Ending the cooldown, without the lower limit, passed no more.
Sending an upload's two queries at once left four seeds failing. A lowest limit of 8 or 16 queries was no better than 4.
With the first four fixes the first 29 seeds passed, but 4 of 41 with a lying replica did not. Two failed with five. More slots for queries that had waited 1.25 s made all four fail; two thirds of the rate left one.

**Open at that time.** Of the 292 `overload` seeds below 13,500, two fail: 4995 with 3.23 s, and 11253 with 3.26 s. In the first, one replica lied, and other nodes then cut the loaded node's share from 18 to 7 queries a second.
The second was not examined. Admission cannot withdraw what it has admitted. `the_queue_stays_short_when_other_nodes_take_most_of_saturated_replicas` was the expected failure, and passes since 39b788b3. [One case](saturated-replicas-delay-receipts.md) is still open.

**Cost.** While the others have queues, a hung replica delays a query by 1.5 s instead of 0.25 s. A backlog that is already late shares the replicas with later uploads.
A node whose own CPU is saturated may also refuse more than before.

**Tests.** The `overload` seeds; `a_node_that_validates_8_uploads_a_second_gives_each_receipt_within_3_seconds`, which was an expected failure; `a_node_that_validates_4_uploads_a_second_admits_fewer_than_16`;
`one_clients_backlog_does_not_queue_at_slow_replicas` and `a_late_backlog_does_not_make_a_later_upload_late`.
