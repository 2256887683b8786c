# A window of verdicts, and a congestion probe

## Problem

The [limit by latency](admission-by-latency.md) had run only in a model and against one real bottleneck. It reacted to late verdicts, so it
admitted everything until the first one. It needed an estimate of the earlier load to survive a restart, and stayed at 16 behind storage of over 5 s.

## Choice

| Part | Why |
|---|---|
| A window of the verdicts that the node has given in 2 s | It bounds the queue before any verdict is late. A new node has one too, so the estimate of the earlier load is deleted. |
| A probe of the round trip to the ledger or the stores | A saturated link or CPU slows the bodies, and then no verdict reports on it for a long time. |
| `Retry-After` from a schedule at the node's capacity, and 0 while few wait | Refusals cost a handshake each. Behind a load balancer, a delay of 1 s would be paid although another node is free. |
| The client waits for `100 Continue` | A refused small body was sent whole. It costs each upload a round trip. |

The rule is not shorter than the one that it replaces. [The architecture](../docs/architecture.md#admission) has it.

## What failed

| Version | Result |
|---|---|
| Congestion only stops admissions while it lasts | On a link at five times its rate, the waiting devices all entered at each gap: 73% of the capacity and a p99 of 12.5 s. The limit now grows gradually. The benchmark's link changed too, so this is not its gain alone. |
| The capacity is the count of verdicts in the last target time | Two batches of 300 that took 2.6 s counted as 600 in 1.75 s, and the window swung between 370 and 750. The count is now scaled by the time since the batch before. |
| The base latency is that of any upload that found under 16 others | The first upload of a large batch qualifies. The target rose with the queue that it was to limit, and the window reached 1,166. |
| That base latency decays | In the model, commits of 1.5 s refused half of the uploads for good. |
| The base latency compares with the verdict that had the most uploads | In the model, a capacity that fell to an eighth was taken for slow storage, with a p99 of 22 s. It now compares with the highest latency. |
| A target of 1 s plus the commit interval, late at once | In the model, serial commits of 0.9 s refused a fifth of the large uploads for good. |

By reasoning only: the rate of an upload cannot show congestion, since slow and stalled devices look the same, and could then keep the others out.

Slow storage still costs refusals once, and more than before: the window must halve before the node can tell that its uploads are not the cause.
In the model, at 40 uploads a second, commits of 1.5, 3 and 6 s cost 159, 877 and 1,985 refusals, and none after two minutes.
