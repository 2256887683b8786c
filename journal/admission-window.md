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

The rule had 444 lines, and has 472 after [its revision](#revision), against 306 for the one that it replaces. [The architecture](../spec/aggregator.md#admission) has it.

## First runs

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

## Revision

| Problem | Change | Gain |
|---|---|---|
| Each node's probe read the ledger up to ten times a second | f5446ea: every 2 s, unless the uploads multiply or are limited. One hedged request replaces two loops. | 0.5 reads a second under a steady load. A simulated round of 10 s on 128 nodes has 4.75 ledger requests a second and node in all. |
| Peers over 200 ms away would have held a node at 16 uploads | f5446ea: the delay counts from the shortest round trip | Shown by a test only |
| The target included a commit interval of 0.75 s where the real one is 50 ms | 48b2e04: the current interval, a target of at least 1.5 s, and a first window of 300 | A saturated node's median fell from about 2.4 to 1.5 s in the replica case |
| A round trip of 200 ms came long after a link was full, and also after any short pause | 08bc8cc: 300 ms of delay in consecutive probes that are each 100 ms late | The link rows below, together with the target. Not run at full size. |
| Behind HAProxy, a phone waited out the slow node's `Retry-After` | 62390b2: HAProxy removes it from the first three refusals | None shown: see the slow node below |

The benchmark now marks a round as invalid if its generator delays a phone by 0.5 s, raises the capacity to the best rate seen so far, and prints
a timeline. Shares well over 100% came from CPU-limited cases, whose cost per upload varies by about a fifth with the host's load.
It measures a slow node by itself. The old closed loop measured the whole cluster, so 1.3 times that was indeed an overload.

The host had 32 cores and a load average of 6 to 130. `nice` gave no priority over its other jobs, since Linux schedules each login's processes as a group.
Each cell is the share of the capacity and the p99 in seconds; the target is 90% and 3 s. These are all the runs of the two builds, which did not alternate,
and fewer than three each. Every finished round had an exact sum.

| Resource; uploads a second | dc8f565, 2 times | 5 times | b63a33f, 2 times | 5 times, after a restart |
|---|---|---|---|---|
| Link; 42 to 46 | 107%, 2.8 | **68%, 3.8** | 101%, 2.4; 95%, 2.5 | 98%, 1.9 |
| CPU; 23 to 30 | invalid: 130%, 5.7 | invalid: 61%, 8.4 | **76%, 8.7** | invalid: **59%, 19.0** |
| Staging; 102 to 109 | 102%, 0.2 | **83%**, 0.8 | 101%, 0.2 | 98%, 0.2 |
| Replicas; 124 to 150 | 97%, **3.3** | **87%, 3.1** | **79%, 4.6**; 99%, **4.3** | 98%, 2.0; 108%, 1.9 |
| Storage; 263 to 281 | not run | not run | **85%, 3.6**; 103%, 1.8 | 107%, 2.4; 100%, 2.0 |

The link's first run of the new rule predates [the etcd client's change](etcd-member-selection.md). Each normal round that followed had no refusal and a p99 of at most 1.4 s.

- **CPU misses, on a quiet host too.** Uploads pile up and drain in waves of about 11 s, with few verdicts while they pile up. My guess is that a checkpoint's
  transfer gets one task's share of the runtime that 150 uploads keep busy. A runtime of its own for storage calls was not tried.
  A threshold of 120 ms for one probe did not help: 100% and 6.1 s, in an invalid run.
- **Replicas miss at the onset of the second round,** in both runs. Its latency rises to 4.5 or 5 s in the first 10 s, and stays under 2.4 s afterwards. A restarted node has no such peak,
  so the capacity that it remembers is too high. Probably the calibration raised the target, and the capacity was not scaled down when the target fell again.
- **Storage no longer collapses.** Its one miss had two stalls, while the load average rose to 95.

One of three aggregators has half of the others' CPU, and is offered 1.25 times its own capacity. The cluster is offered about three quarters of its capacity.
Two direct runs refused nobody, so the slow node's measured capacity was too low in those.

| Route | Uploads a second | Last byte to receipt, p99, s | Excess wait, p99, s | Refusals |
|---|---|---|---|---|
| Direct | 86; 68; 53 | 2.5; 1.8; 1.9 | **3.1**; 2.3; 2.4 | 117; 0; 0 |
| HAProxy before 62390b2 | 64; 71 | **4.4; 9.3** | 17.3; 57.9 | 332; 551 |
| HAProxy | 82; 56; 68; 64 | **20.4; 6.6; 12.1; 15.0** | 67.6; 7.6; 14.2; 23.0 | 2,351; 515; 693; 783 |

**Behind HAProxy the target is missed,** on a quiet host too. 62390b2 showed no gain, and may raise the p99, so it is reverted. A refusal has to come from the slow node, on a tenth of a core,
and in the worst run that node failed its health check with 400 connections open. Its phones probably wait in its accept queue, where admission does not see them.
A limit on each server's connections in HAProxy was not tried.
