# One watch instead of polling

## Problem

Every node scanned `head/` and the tips ten times a second, and each writer's new batches. An idle node made about 28 reads a second,
a lookup added more, and the cluster's requests grew with the square of its nodes.

## When is a watched view current?

| Option | Verdict |
|---|---|
| Read etcd's revision, and wait for the watch to reach it | Another task in the cluster advances the revision without an event for this prefix. After a restore, a revision names two different commits. |
| The same, with a progress request | In etcd 3.4.23 the notification can overtake the events (etcd issue 15220). |
| Take a broken watch as the sign of a restore, and read everything again | Each lost member would make every node read the whole log, and a silent watch is no sign. |
| **Each commit writes a random id; read that, and wait for it** | Chosen. It replaces the tip's put, and also proves that a reopened watch continues the same history. |

A commit without a put writes no id in etcd, because a full etcd accepts only deletions. No answer depends on such a commit.
A watch reopens *at* its last revision, since etcd drops the deletions of a first revision that it has compacted to (etcd issue 18089).

I first planned to keep the last 2,048 commits. That does not bound the bytes, and the test with a 16 MB quota would have failed. Now a
maintenance run compacts to where the previous one began. That margin can be short after an outcome; a watch that misses it costs one snapshot.

The scheduler still observes every 100 ms, but reads only every 500 ms. So up to 0.5 s more of a ledger outage counts as intake time.

## Measurements

One 32-vCPU AMD EPYC guest at a load average of 150 to 275, development builds, three etcd 3.4.23 members with TLS. 1,000 values, 2,400 phones in
one 15 s round. Counts and CPU time are from etcd's metrics, and CPU per update is the simulator's. Old and new alternated or ran side by side.
The builds also differ by other changes of that hour, none of them to the ledger's traffic.

| Nodes (runs) | | Reads/s a node, idle | Under load | Idle cores a member | etcd ms per update |
|---|---|---:|---:|---:|---:|
| 3 (4 each) | Polling | 27-29 | 27-29 | 0.056-0.068 | 1.8-2.2 |
| | Watch | 2.7-3.0 | 5.7-7.9 | 0.024-0.029 | 1.3-1.6 |
| 13 (7 each) | Polling | 26-28 | 35-68 | 0.13-0.25 | 3.8-8.9 |
| | Watch | 2.9-3.0 | 3.4-7.4 | 0.039-0.053 | 2.7-4.7 |
| 48 (1 each) | Polling | 35 | 47 | 0.49 | 17.8 |
| | Watch | 2.9 | 5.8 | 0.11 | 9.2 |

**The aims of 0.02 idle cores and 0.7 ms were missed.** With the aggregators paused, a member takes 0.015 to 0.017 cores. Under load the rest
is transactions and their delivery, since a small task commits as often as it can. Neither 2,000,000 values nor 128 nodes was measured.

After the first commit that follows the loss of etcd's leader, a watch had delivered it within 26 ms (killed), 65 ms (paused) and 13 ms (cut off), in
single runs. The elections took 1.3 to 3.3 s. etcd serves a reopened watch from a loop of 100 ms, which bounds that addition.

## A loss at 13 nodes

The watch by itself made receipts slower while the replicas' disks were saturated. The commit interval follows the duration of an append, which no longer
includes the reads, so nodes committed 30 to 50% more often. The likely cause of the delay is the watermark of each commit, whose write then blocked queries.
Four runs admitted 1,087 to 1,249 members, against 1,425 to 1,704 with polling; in a fifth the median receipt took 1.04 s against 0.64 s.
It did not recur in a later build, where the launcher stores its state beside the enclave and admission follows the latency of receipts.
Side by side, that build had 1,774 members and a median of 1.5 s, and polling 1,704 and 5.1 s. With less load, both had 0.3 s.

A review then found that this etcd can skip the events of a slow watcher without an error: see [skipped-watch-events.md](skipped-watch-events.md).
[log-distribution.md](log-distribution.md) continues with 128 nodes and the alternatives to a plain watch.
