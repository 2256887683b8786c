# Ending the collapse under overload

## Problem

After two of four replicas paused for 15 s, three aggregators on one core fell from 255 uploads a second to 1, and stayed there. They accepted 2,300 to 2,900 connections a second,
and their HTTP threads had 78% of the profile, led by the key exchange. A validation of under 1 ms waited 1.5 s for the CPU. With 40 tasks on saturated replicas, a verdict's p99 was 20 s.

- Each task had its own window, backlog, congestion probe and `Retry-After` schedule.
- Handshakes started in the order of arrival, also for peers that had left. A late reply made each phone connect to two more nodes.
- Refusals took the CPU from admitted uploads. Their verdicts were then late, the window shrank, and more phones were refused.

## The limit

A refused connection costs about 0.3 ms, and an upload of 1,000 values 2.7 ms. At five times the capacity, with three URLs, the first refusals alone would take 1.3 times the node.
So no refusal that needs a handshake is cheap enough. A saturated node must leave the excess without one, and can then lose only the cost of accepting and closing their sockets.

## Options

| Option | Result |
|---|---|
| Keep the connection after refusing `Expect: 100-continue` | Not built. The client cannot reuse a connection whose body it has not sent, and the server cannot tell whether it will. Only a small body without `Expect` is discarded, which serves the one-byte probe. |
| Ask for the body and discard it | Not built. It spends the phones' data. |
| Handshakes on threads of low priority | Not built. It does nothing under a CPU quota, and any other process on the host would starve them. |
| A fixed rate of handshakes or refusals | Not built. It needs a rate for each machine, and would silence a node with spare CPU. |
| One handshake for each HTTP thread in each pass over the run queue, the newest first | Chosen. It needs no estimate. |
| A window for each task beside one for the node | Not built. The tasks' windows would still stay small after a loss. A task's own limit now only grows. |

[The specification](../spec/aggregator.md#admission) has the rules.

## Measurements

Real processes ran on a 32-vCPU Xeon with a load average of 30 to 330, whose other jobs took a varying part of the pinned cores. **Each figure is one run,** and the builds did not alternate.
Only the saturation benchmark checked its sums, which were exact. The scripted runs stopped before their rounds closed. The later builds include other changes to batches, commits and kernels.

**A zone's loss.** Twenty tasks get 167 phones a second, and the three aggregators share one core. One zone stops for 60 s. The clients have none of this release's routing.

| Build | Healthy: share of the core | Uploads a second from 30 to 70 s after the return |
|---|--:|--:|
| cfa5e4ac | 97% | 18 |
| The shared window and the handshake queue | 100% | 96 |
| And the wait for the background runtime, at 157 phones a second | 99% | 51 to 76 until 60 s, with a starved generator |
| And all changes below but the last | 76% | 132, while the script itself took CPU time on that core |
| All changes | 88% | **170**, with a p99 of at most 0.9 s |

The last build also carried 156 to 171 a second during the loss, with a p99 of at most 2.3 s. The rows between show no gain of a single change, since their noise exceeds it.

**A pause of two replicas,** at 260 phones a second: 1 a second at 0f3c66ad, and 285 afterwards, with the backlog gone within 40 s. That build needed only 52 to 56% of the core, and also recovered with its handshake queue
turned off. So this case does not show the queue's gain. The next does.

**A saturated aggregator,** with `cargo bench -p onesum --bench saturation`. Each cell is the share of the capacity and the p99 in seconds.

| Case and build | Capacity | 2 times | 5 times |
|---|--:|---|---|
| `cpu-small`, 81171f87 | 60 | 35%, 5.4 | Stopped after minutes without 1,000 members |
| With the handshake queue, 2281c72f | 83 | 60%, 0.7 | 49%, 1.1 |
| And the wait for the background runtime, d68ac8f0 | 79 | 77%, 0.6 | 65%, 0.7 |
| `cpu`, d68ac8f0; invalid, since its generator lagged | 26 | 83%, 1.5 | 68%, 1.5 |

**Forty tasks** get 350 phones a second, and six replicas share one core.

| Build | Uploads a second | Median; p99, s |
|---|--:|---|
| 0f3c66ad | 100 | 4.1; 19.6 |
| The shared window | 98 | 1.0; 5.1 |
| And one batch limit for the process, and routing | 118 | 1.2; 2.8 |
| And four fifths of the window instead of half | 161 | 1.5; 2.8 |
| One task, in the only 10 s in which its generator kept up | 233 | 1.0; 2.2 |

## Wrong guesses

- I expected priority within the HTTP runtime to be enough. The kernel gave the always runnable HTTP threads 0.4 of the core, and the background jobs 0.6 of the 0.7 that they needed. Commits then took 1 s, and the window stayed at 30.
- I first queued the handshakes of every server. On separate machines, connections to a live store then timed out. The queue is a likely cause, since a store has one HTTP thread, but no run isolated it. Ports that need a client certificate now have none.
- Waiting for the background runtime in every pass costs a wake-up, which is slow on a virtual machine that loses time to its host. A pass now skips it while a worker is idle. Its gain was not measured alone.
- A node that delays handshakes refuses nobody, so the round's clock saw no loss, and would not have extended an underfilled round. Uploads now report the backlog.
- The congestion probe still refused small uploads at a saturated CPU, each after its handshake. It no longer does while handshakes wait. Its gain was not measured alone.

## What stands in the way

- **A saturated CPU keeps 65 to 83% of its capacity, not 90%.** At twice the capacity, the background jobs had 52% of the profile. Verdicts now take 0.3 s, so the node probably makes more and smaller commits than under the
  standing queue that measures its capacity. At five times, the rate halves once the waiting phones time out and connect again. A longer commit interval during a backlog, and a cheaper wait for a socket, were not tried.
- **Forty tasks get about 70% of one task's throughput.** Their commits have 2 to 4 uploads, against 16. A longer queue would exceed the p99 of 3 s.
- **Before its handshake, a connection has no task.** At a saturated CPU, a quiet task's phones and a balancer's health checks therefore wait like all others.
- **At `max_connections`,** evicted phones reconnect. On separate machines that sustained a storm of connections in two runs before the last changes. It was not examined.
- **The first long uploads of an overload** still wait over 3 s. A node learns the replicas' capacity only from a queue, and by then has admitted several seconds of uploads. A lower initial limit would refuse phones at every healthy start.
- The benchmark's link and storage cases were not run again.
