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

The rule has 444 lines, against 306 for the one that it replaces. [The architecture](../docs/architecture.md#admission) has it.

## Real processes

`cargo bench -p onesum --bench saturation`, on a 32-core host with a load average of 60 to 300, at nice -10. **The host decided much of this table.**
In the worst replica run the aggregator refused almost nobody and gave most receipts within a second, while the generator lagged.
Every finished round had an exact sum. Each cell is the share of the measured capacity, and the p99 from last byte to receipt in seconds, for every run of this rule.
The old rule ran once, not in alternation, and before the commit pipeline; its link and staging cases were smaller.

| Resource; uploads a second | Old rule, 2 times | 5 times | Window, 2 times | 5 times, after a restart |
|---|---|---|---|---|
| Link; 42 | 107%, 4.4 | 78%, 12.6 | 101%, 2.6; 96%, 6.9 | 117%, 3.1; 49%, 14.7 |
| CPU; 18 | not run | not run | 152%, 3.3 | 104%, 5.6 |
| Staging; 88 to 95 | 81%, 0.9 | 42%, 2.1 | 100%, 0.5; 64%, 2.1 | 118%, 0.4; 58%, 2.7 |
| Replicas; 117 to 150 | 103%, 2.4 | 48%, 8.7 | 136%, 2.9; 120%, 3.3; 54%, 6.9 | 111%, 3.1; 103%, 3.6; 42%, 11.9 |
| Storage; 218 | 101%, 3.1 | 79%, 10.0 | 91%, 6.4 | **No receipt for a minute**; stopped |

Each of the eight normal rounds that followed had no refusal and a p99 of at most 1.3 s. In those runs a refusal took no body bytes.

- **Storage collapses.** The ledger's link has 80 kB/s, so a full window's batch takes 2 s. Ledger requests then time out at every member, and do not recover.
  The etcd client's failover probably sends the batch again behind its first copy. An earlier window collapsed likewise; the old rule's one run did not.
  A limit on a batch's bytes that follows the ledger's rate was not tried.
- **CPU misses the p99.** The probe fires when about 1.4 times the saturating uploads are in, and their bytes wait in socket buffers. A threshold of 100 ms over
  the shortest round trip was not measured.

| One of three aggregators at half speed | Uploads a second | Last byte to receipt; excess wait, p99, s | Refusals |
|---|---|---|---|
| Direct | 109 | 2.2; 2.8 | 0 |
| HAProxy, with an earlier version of the window | 44 | 1.1; 1.2 | 0 |
| HAProxy | 75; 53 | 5.5; 37.7, and 4.8; 34.2 | 508; 445 |

The last two runs gave only their measured capacity, so their load was probably more than the cluster could carry. The first two refused nobody.
No run therefore shows both shedding and a short wait.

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
