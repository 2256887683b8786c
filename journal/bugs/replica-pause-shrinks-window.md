# A pause of the replicas shrank the admission window to its minimum

**Symptom.** At under a third of the capacity, three nodes' windows fell from 900 to under 100 after a pause of the replicas, and stayed low for seconds.

**Cause.** Two rates divided by wall time. A close during the pause looked like a queue with no verdicts, and a late verdict counted the whole outage as work.

**Fix.** A close measures the rate at which validations ended, and nothing if none did. Any time beyond 1 s without the end of a validation is left out of every latency.
Leaving out the whole gap would have hidden replicas that are merely very slow. One run of each, with real processes:

| Pause | Measure | Before | After |
|---|---|---|---|
| 1.5 s, across a close | Windows 1 s later; `overloaded` in the next round | 64; 834 | 900; 0 |
| 9 s, from 4.5 s before the deadline | Windows 1 s later; last second with a refusal | 77; 5 | 703; 2 |
| | On-time phones with a receipt | 90.9% | 99.8% |

The last row also gains from the [deadline's fix](announced-deadline-is-early.md), which the second build had.

**Wrong guesses.** The first version took the round trips to distant replicas for outages. It also took a node's own saturated CPU for one, since no reply is read then either.
The congestion probe did not tell the two apart in the `overload` seeds 200195 and 201667. The age of the node's view of the ledger is used instead. Other changes have since altered those seeds, so only the unit test confirms it.

**Left.** A stall of the storage still lowers the window, because the node cannot tell it from slow work on a batch.

**Tests.** `a_pause_of_the_replicas_causes_no_refusal_once_its_backlog_is_gone` and `a_saturated_node_does_not_take_its_own_delay_for_an_outage_of_the_replicas`.
