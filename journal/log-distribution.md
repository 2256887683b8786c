# Who receives the log

## Problem

Every node watches every batch and holds every entry. At 128 nodes and 1,830 members a second, that is 0.5 MB/s and 107 MB a round for each node, and etcd
sends a number of messages that grows with the square of the node count.

## Options

| | A follower receives | Built |
|---|---|---|
| A plain watch | Every batch, with 272 bytes a member | Kept |
| Pointers | Every batch, with a device id and a digest: 48 bytes a member. The entries are in the same transaction under unwatched keys, which only the leader reads. | 007b9b3, reverted by c0405cc |
| Segments | Ten digests a second from the leader | Only as a load generator of the ledger's traffic |

## Measurements

Real processes on one 32-vCPU AMD EPYC guest at a load average of 150 to 240, with three etcd members. 1,000 values, 200 to 310 updates a second, one run each.

| Nodes | | Reads/s a node | Transactions/s a node | Watch messages/s a node | kB/s a node | etcd cores | Cores a node |
|---:|---|---:|---:|---:|---:|---:|---:|
| 3 | Watch | 2.8 | 10.5 | 32 | 61 | 0.29 | 0.18 |
| | Pointers | 9.9 | 10.6 | 32 | 36 | 0.30 | 0.17 |
| 13 | Watch | 2.9 | 2.0 | 26 | 76 | 0.25 | 0.053 |
| | Pointers | 5.0 | 2.0 | 26 | 24 | 0.26 | 0.051 |
| 48 | Watch | 2.9 | 1.5 | 72 | 87 | 0.57 | 0.028 |
| | Pointers, at 113 updates/s | 10.4 | 1.2 | 57 | 18 | 0.57 | 0.038 |
| 128 | Watch | 4.5 | 1.1 | 142 | 111 | 1.20 | 0.025 |

Four more runs with 128 nodes, two of each design, say nothing about either. At a load average over 300 the replicas were starved, and fewer than 20 updates
a second got through. Their sums were exact.

The plain watch then ran on separate machines, with 400,000 phones of 20,000 values and one replica down, once for each size:

| Nodes | Reads/s a node | Transactions/s a node | Watch messages/s a node | kB/s a node | etcd cores | Aggregator ms per update | Receipt p99, s |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 3 | 19.9 | 12.4 | 37 | 588 | 0.74 | 4.2 | 0.65 |
| 128 | 3.5 | 1.05 | 134 | 533 | 2.29 | 9.0 | 1.35 |

One of the 128 nodes took 0.13 cores and peaked at about 230 MB.

## Choice

The plain watch. I expected pointers to win, and had overlooked who reads the entries: every phone fetches an inclusion proof, which contains its
entry, from any node. So each node needs the whole list once the round ends. Pointers only move those bytes from a steady stream to a burst of
76 MB a node from the stores, just when phones wait. They saved two thirds of etcd's bytes at 13 nodes but none of its CPU, which goes to messages, and
the leader's reads grew with the cluster's commits. No follower verifies a signature in either design.

**A node's requests are level, but its watch messages are not:** beyond about 20 nodes it gets one for each node and commit interval. Only segments
remove that. In the load generator they took etcd from 2.4 to 1.8 cores at 128 nodes, and added 30 to 50 ms to a commit. They need a commit id for each
watched prefix in all three ledgers, and a second way to the entries. They become worthwhile at several hundred nodes.

## An idle etcd

A member of three idle aggregators, in cores, side by side on the loaded host:

| Change | Before | After |
|---|---:|---:|
| A heartbeat every 200 ms instead of 100 (one run) | 0.0213 | 0.0189 |
| `GOMAXPROCS=2`; not adopted, since it caps a busy member (one run) | 0.0213 | 0.0185 |
| A backend commit every second; not adopted (one run) | 0.0213 | 0.0193 |
| The heartbeat, and the periodic read serving as the member's probe (three runs) | 0.0229-0.0261 | 0.0188-0.0232 |

The aim of 0.02 was met in one run of three. With 2,000,000 values on three nodes, the three members together took 0.109 cores. The host let only 94 updates
a second through, which gives 1.16 ms each. The transactions follow the interval and not the load, so I estimate 0.6 ms at 183 a second.
