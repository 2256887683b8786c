# Running on separate machines

Hardware: AMD EPYC virtual machines on a tunnelled network with a 60,000-byte MTU. The tunnels use the
machines' own cores. The load is `scenarios/full-size.toml` unless stated, and
`docs/performance-cluster.md` at commit 3104aaf8 has the topology and later figures.
Every comparison below is of single runs on machines whose speed varies, so only large differences count.

## Sizing

| Plain TCP | MB/s |
|---|---|
| One connection | 232 |
| Eight senders into a machine of 8, 4 and 2 cores | 556, 440, 400 |
| Twenty senders into a machine of 8 cores | 410 to 455 |
| One machine to eight receivers | 859 |

The phones send 2.7 GB/s at the plateau, which three machines cannot take. Seven would be saturated, so I
used ten, at 270 MB/s each and 300 with one lost. That left too little slack: one machine of the twenty
stayed at 220 MB/s for two rounds, and took the p99 of a receipt from 2 s to 13 s. Twelve would have been better.

## Appends starved the slowest node

**Problem.** With uploads alone, a commit took 0.4 s and lost the race for the log's next key once in two
attempts. Once every member also downloaded the previous result, round trips to etcd grew on some machines.
An append wins only if no other node appends within its round trip, so its chance falls exponentially with
that time, and the fast nodes keep the rate of appends high. One node's commits took 10.5 s on average.
On one host the round trip is under a millisecond, and no test had shown it.

| Option | Why not, or why |
|---|---|
| Retry without reading the log first | Saves one round trip per attempt, and leaves the exponential |
| A priority marker for a node that keeps losing | A lock: all nodes then run at the slowest one's round trip |
| Segments that any node may write, sealed later | No contention, but every poll reads the open segments again |
| A scan of records newer than a version | etcd filters after it has loaded the whole range |
| **Keys per process, and a small tip per process** | No contention, each batch is read once, and the ledger's interface is unchanged |

Only the last was built. The order of the log is now the order of ledger versions, and one snapshot of the
tips names exactly the batches up to some version. A writer can no longer check its batch against all
earlier ones, so readers do: a batch that repeats a member or exceeds `max_clients` is void for all of them.

| Ten aggregators, all members downloading | Shared position | Keys per process |
|---|---|---|
| Mean commit on the slowest machine | 10.5 s | 1.3 s |
| Repeated appends per commit | 1.4 | 0.04 |
| Last byte to receipt, p50 and p99 | 2.7 s and 43 s (one generator of 20) | 0.9 s and 6.1 s |
| etcd's CPU with uploads alone, in cores | 0.9 | 0.9 to 1.4 |

The cost is that every node reads every other node's batches with separate requests, so etcd's load grows
with the square of the aggregator count. The remaining repeats are real: 0.5% of these phones send the same
upload to two aggregators at once, and each such race costs the loser a second checkpoint.

## The hedge fired on healthy stores

A checkpoint takes about 300 ms here, and the blob store asked a third store after a fixed 250 ms. The two
dedicated stores received 207 MB/s each, where an even spread of two copies is 156. Part of that is load
that the third, busier store shed, so the figure overstates the waste. The delay is now three times the recent
duration of a first copy, from 250 ms to 1 s. I did not measure this change by itself: it shares a build
with the faster ingest path, and the mean commit stayed near 0.45 s. A test in virtual time shows that it
removes the third write.

## A long poll hid a dead aggregator

With one of three aggregators destroyed, the result was published in under a second, but some generators saw
it after 8.5 s. Their long poll was at the dead machine, where silence looks like waiting. A shorter poll
would multiply requests and still cost its 3 s timeout. The client now keeps one poll in each half of its
URLs. At full load, the worst of twenty generators then saw the result 3.0 s after the deadline.

## One neighbour took a failed aggregator's whole load

Clients started at a random URL but failed over in list order. When one aggregator lost power, the next one
in the list got twice its share, more than its network carries: it grew to 8 GB of staging, and the p99 of a
receipt was 7.8 s. Each client now shuffles the list. In the same fault, the other aggregators then took
270 to 330 MB/s each, the p99 was 3.6 s, and on-time receipts rose from 99.26% to 99.79%.

## A collapse that was not ours

Two deployments fell to half their throughput in the same 20 s, and one stayed there for three rounds with
as few as a third of its on-time phones receipted. I suspected a retry storm, since up to 29% of the bytes were
sent again. But fresh processes got the same 145 MB/s per machine, and so did plain TCP with onesum stopped
(203 MB/s against 438). It had begun when 123 more machines joined the tunnelled network, and it ended when
the links were reset. Those rounds were repeated, with the shuffle above.

They do show overload. With half the bandwidth that the load needs, every sum was exact and every receipt
kept, and one result download passed the simulator's 241 s limit, which failed that run. But a round had only
7,000 to 15,000 members, because all uploads slow down together and many miss the deadline. Admission is
bounded by staging space, not by bandwidth. A smaller staging budget should turn that into refusals, and
fewer but complete uploads; that is untested.

## 400,000 members

The first attempt had 48 four-core aggregators at 310 MB/s each, with etcd on the stores' machines. The
aggregators' machines were 88% busy, round trips to etcd were 130 ms, and ingest levelled off at 260 MB/s. I
stopped it after a minute. The second had a 750 s round, 210 MB/s each, and etcd on its own machines.
It published 402,000 members, but the round took 957 s.

**The round's clock lost time.** Reads of the ledger took so long that the 1.5 s lease kept lapsing, and most
of the 48 nodes led at some point. A node that saw a new clock record dropped its own measurement, so each change of
leader lost the time between that record's write and its read. A longer lease would slow real failover.
Instead a node keeps its own estimate when that is larger: both are lower bounds on the intake time. A
deterministic test covers it, but the large run was not repeated. A node still counts no gap of over 2 s
between its reads, which may have contributed.

**Unexplained.** One store missed its health probes for the last five minutes of the load while it still
received 216 MB/s, and recovered when the load ended. Its limit of 128 transfers, which probes share, is my guess.
[The storage review](storage-review.md#defects-fixed-later) reproduced that queue and removed it.

## Builds behind the figures

| Round | Build |
|---|---|
| Every member downloads | Keys per process, before the faster ingest path |
| No fault, skewed clocks, two replicas paused | With that path, the adaptive hedge and the second long poll |
| 402,000 members | 3f5fe32 |
| The other faults, and three aggregators | c144b46, which adds the shuffle |

The curve has three points, with different round lengths. Runs with 6, 12 and 24 aggregators were planned and not made.

## The faults again, with admission and claims

Commit 2a98364 ran all the faults in seven consecutive rounds. Three things changed at once, so the gain cannot be divided among them:
the code, thirteen aggregators at 220 MB/s in place of ten at 270, and leaving out the two slowest machines after a bandwidth probe.

| Fault | p99 of a receipt before, s | After | On time before | After |
|---|---|---|---|---|
| Skewed clocks | 13.8 | 1.2 | 99.58% | 100% |
| One aggregator loses power | 3.6 | 1.2 | 99.79% | 99.87% |
| The etcd leader is cut off | 2.9 | 1.6 | 99.98% | 100% |
| Two replicas are paused | 4.7, 5.1 | 1.0, 1.2 | 99.67%, 99.65% | 100% |
| A machine is destroyed | 3.0 | 1.2 | 99.63% | 99.93% |
| Every server loses power | 43 | 39 | 99.60% | 99.16% |

Admission was seen to work: in most rounds some machine's commits took 0.5 to 0.7 s against 0.3 s elsewhere, and it took as little as half of its share.

The last row's on-time share got worse, and its slowest tenth fell from 95.3% to 90.2%. The likely cause is that refusals delay the
restart of slow uploads, but the generators also lagged by 7 s at the p99, and the two were not separated. A power loss with an
immediate restart would probably meet the 5 s. I kept the 10 s outage, since that is the test that had failed. [Later changes](total-outage.md) met it.

Not repeated: every member downloading (6.1 s and 99.80% before), and replacing the destroyed machine.
etcd's CPU per update doubled, from 4.8 to 10.2 ms, with more readers, more commits that fit in a second, and claims.
