# What a task costs, and how tasks share a cluster

## Problem

One cluster is to serve 50 tasks. Each task beside the first reserved about 260 MB, and got a fixed part of staging. Each also had its own watch of the ledger, and fetched and verified every
replica's status and every state of the log by itself. Those documents grow with the tasks, so a node's cost grew with the square of their number.
The targets are 1% of a core for an idle task, and receipts within 2 s for the other tasks while the largest is at five times its capacity.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Staging | A task may take four fifths of what the others leave, which is the dynamic threshold of shared switch buffers | Fixed quotas: the only busy task of 50 would get a fiftieth. A periodic rebalancing: a burst would wait for it. |
| Member lists | Reserved for `min_member_count`, and borrowed beyond it | Reserved for `max_clients`, which was most of the 260 MB |
| The ledger's watch | Each task keeps its follower. The first to open a watch publishes a backlog, and the others move to that. | One follower for all views: it would need a new argument for restores and stalls, and the simulation's single task would no longer test the same code |
| Reads of the position, and statuses | One call serves every task that accepts its start time. The least interval between calls grows with the task count, and is zero for one task. | One probe whose report all tasks use: a starting task needs a status that was requested after its start |
| A status from another state of the log | It counts if its epoch and the task's own progress agree | The exact state: 50 tasks change it faster than a status can follow an exchange |
| Clocks of idle tasks | The schedulers poll on common ticks, and their renewals share one transaction | A slower clock for an empty round: every timeout of the lease, and the deadline's bounds, would have two cases |
| Commits of many small tasks | Each busy task adds 12 ms to the interval, and 4 ms to the wait for a partial batch | One commit for several tasks: a corrupt or slow task would hold up the others' records |
| A replica's workers | Start-time fair queueing by a job's bytes | Turns by job, which gave a task with full batches up to 32 times the share of another |
| The decision log | One decision at a time in each node, after the voters have been fed | Several commands in one decision: it changes the log's format, and 50 rounds that close together all end within 8 s without it |

## Measurements

`scenarios/idle-tasks.toml`, shortened to 15 s, on etcd with three aggregators. The figures are percent of a core for each of 49 tasks.

| Build | All | Aggregators | etcd | Stores | Replicas and launchers |
|---|--:|--:|--:|--:|--:|
| Shared watch, reads and statuses; `opt-level = 1`, busy host | 2.22 | 0.98 | 1.15 | 0.08 | 0.01 |
| Also common ticks, grouped renewals and one archive of the log's state; release, idle host | 0.71 | 0.40 | 0.24 | 0.06 | 0.01 |

The builds and hosts differ, so only etcd's column shows the gain of the change.
With 45 s rounds, commit 8799cf19 cost 1.46%, since each empty round takes two decisions of the log. By interpolation, 180 s rounds cost 0.9%.

The other runs were on 32 vCPUs of AMD EPYC, one each. In `scenarios/overloaded-task.toml`, the 49 other tasks have about 1,050 phones each:

| Run | Largest task's receipts | Others with a receipt | Their p99, s | Server CPU per update, ms: all (aggregators; replicas; stores) |
|---|--:|--:|--:|---|
| Each task at its own commit interval; replicas on 4 cores, 90 s | 18,636 of 150,000 | 95.7% | 3.96 | 28.7 (8.1; 10.1; 5.9) |
| Intervals by busy tasks; 6 cores, 120 s | 34,314 of 200,000 | 100% | 1.42 | 27.6 (10.7; 8.9; 3.7) |
| The same, at 8799cf19 | 30,807 of 200,000 | 100% | 1.92 | 28.8 (11.2; 9.0; 4.0) |

In the first run the other tasks alone exceeded the replicas' capacity, and the generator lacked slots, so the rows do not isolate the gain of the intervals. The second failed because refused phones
reached the generator's timeout before the round closed. The third passed. The largest task's retries wait for the generator's slots, so real phones would retry sooner.

## What was not met

[A later entry](replica-throughput.md) has the cause.
`scenarios/fifty-tasks.toml` did not complete until [the replicas were tuned](replica-throughput.md). Four runs had rounds of 50 to 72 s, so that ten would take under 15 minutes, and offered 900 to 1,650 uploads a second. All fell behind.

| Run | Rounds checked, all exact | On time with a receipt | Receipt p99, s | Replica's peak, MB |
|---|--:|--:|--:|--:|
| 8799cf19, 65 s rounds | 52 | 99.9% | 5.2 | 26 |
| 72 s rounds and smaller tasks, with the change below; 22% of the CPU stolen by the host | 72 | 98.3% | 11.8 | 31 |

The cause was not found. Each replica used 0.9 to 1.5 cores, although it has three workers.

- The first guess was the cache of seed checkers. It holds about 25 small ones, and creates each under its lock. Creating them in parallel, with 12 MB for small ones, changed a replica's time per update
  from 15.5 to 14.4 ms on a noisier host. That change was not kept.
- Not examined: a replica's main thread, which derives a round key for each job and seals all tasks' records for each watermark; and the fault harness, whose proxies and hostile observer only this scenario has.

Fifty rounds that close together take up to 8 s to end, and up to 85 s while the replicas are behind.
