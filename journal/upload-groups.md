# Sending a small task's uploads to few aggregators

## Problem

A batch cost about 10 ms and a commit 21 ms, whatever their uploads. Phones chose an aggregator at random, so fifty tasks on ten nodes had 500 queues, most with one or two uploads
for each commit. The limit is one queue for each task: 50. But the largest task of `scenarios/fleet.toml` has 22% of the load, which no single node should take.

## Options

| Option | Verdict |
|---|---|
| One aggregator for each task, by a hash | A large task overloads its node, and spreads only through refusals. Not built. |
| A width from the signed `max_clients` | It needs no hint, and no second connection. But a generous limit loses the gain, and an unpaced cohort stays on one node. Not built. |
| A node that rotates with the clock | Even on average, but admission reacts within 2 s, in which a large task has one node. Not built. |
| A width from the rate of requests for the open round | It would lead the uploads, but devices that poll inflate it. Not built. |
| **A width from the rate of members, as an unsigned hint** | Chosen. Every node already follows that count in the ledger. |

The hint is absent at both ends of a round, where devices crowd, and for uploads of over 2 MiB, which take too long to show in the rate.

A Poisson model chose the rest. It has 1,550 members a second in 50 Zipf-sized tasks on ten nodes, a commit every 0.5 s, and 500 random orders of creation.

| Uploads per second in a group | Commits per second | Busiest node over the mean, median: by a hash | By the creation index |
|--:|--:|--:|--:|
| No groups | 562 | 1.00 | 1.00 |
| 12 | 252 | 1.24 | 1.15 |
| **16** | 213 | 1.32 | 1.19 |
| 24 | 171 | 1.40 | 1.25 |
| 32 | 151 | 1.45 | 1.31 |

With the scenario's upload sizes, which lower a group's rate, the model gives 251 commits and 1.16, or 1.28 at the 95th percentile. A load balancer can only hash, and gets 1.26 and 1.42.

## Results

Six Zipf-sized tasks of 1,000 to 20,000 values ran on nine aggregators and six replicas, on seven vCPUs of a loaded Intel host with AVX-512. Both columns have the same servers, and only the generator differs.
Each run is 20 s at 115 members a second, and ended before its rounds closed. Three pairs alternated, of which the first had earlier servers.

| For each member | Random | Groups |
|---|--:|--:|
| Commits | 0.66; 0.66; 0.65 | 0.24; 0.23; 0.23 |
| Batches | 0.75; 0.73; 0.73 | 0.37; 0.35; 0.34 |
| Server CPU, ms | 35.4; 31.8; 31.6 | 30.7; 23.9; 24.5 |
| Connections | 4.7; 4.7; 4.7 | 6.8; 4.3; 4.2 |

The first pair also predates the fix of the [spare connections](retry-load.md), which the other two include. So its 13% is the gain of the groups alone, with a cost that is now gone.

On ten separate aggregators at 1,860 members a second, a healthy round had about 4.2 uploads in a batch and 6.4 in a commit, and the busiest aggregator used 1.4 to 1.6 times the mean CPU.

**A lost aggregator.** Three of nine aggregators were killed and their packets dropped, in three tasks of 1,700 phones with 40 s rounds. One run each, and every sum was exact.

| | Earlier client | This client |
|---|--:|--:|
| On time | 99.88% | 99.94% |
| Uploads in a commit after the loss | 2.2 | 4.0 |
| Phones without a verdict | 0 | 0 |

## What failed

- **Consecutive numbers for a task's groups.** The first tasks were also the largest, and overlapped: the busiest of nine nodes had 2.7 times the mean. A stride of 1,013 gave 1.9.
  Ten groups cannot load nine nodes evenly, but the busiest then takes only 25 uploads a second.
- **A random URL after `overloaded`,** so that a burst would spread before the hint noticed it. When the replicas were the bottleneck, refusals then put all 50 tasks on every node, and commits shrank from 6.4 to 1.7 uploads
  just when that cost most. A refused group now moves to its backup, and the hint spreads a busy task.

## What stands in the way

- A phone learns the hint from a random aggregator, so its upload usually needs a second connection and a second request for the open round. It also has a second chance to meet a dead URL, which costs 0.4 s.
- Kotlin and Swift send the group's header, but keep their URL. Their stacks cannot hedge, so a dead aggregator would cost each phone of its groups a whole timeout. They gain only behind a load balancer.
- Behind a load balancer, a refused upload leaves its group. No balancer was measured under load.
