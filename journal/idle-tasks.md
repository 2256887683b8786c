# What an idle task costs

## Problem

An idle task cost 15 to 22 ms of CPU a second. With 50 tasks on four aggregators, a profile of the idle aggregators had about 30% in Ed25519 and 4% in hashing links.
When each small task's devices go to few aggregators, most tasks are idle on most nodes.

## Changes

| Cause | Change | Why it is safe |
|---|---|---|
| Each probe verified each replica's ledger mark four times, and each replica's copy of a watermark | A task remembers its last seven verified marks. Equal watermarks are verified once. | Only the validity of those exact bytes is cached. The signer is compared with the current keys at each use. |
| Every check of readiness hashed the last link, and every probe copied the chain four times | A task computes its link's digest and its rank once. | A task is immutable. |
| Each read of the ledger's position, and each commit of another task, woke about twenty waits of every task | Both update the view and wake nobody, except the three waits that depend on the time of a read. | The other predicates read only what a commit of the task changes. |
| Only rounds without members renewed their clocks at the node's common tick | So does any renewal that records only the passed time. | The period stays 0.5 s. A write that changes a deadline, and each write in a round's last second, still starts at once. |

No interval of a check has changed, so each rollback and each lost checkpoint is noticed as soon as before.

## Measurements

The method is that of [commit-cost.md](commit-cost.md#measurements), for 8 s after the load. Each task had an open round with a checkpoint of each of the four aggregators. The times are milliseconds of CPU for each task and second.

| Build | Aggregators | etcd | Stores | All servers | Transactions a second |
|---|--:|--:|--:|--:|--:|
| 0f3c66ad | 8.5-9.4 | 3.4-3.8 | 1.8-2.0 | 14.2-15.5 | 16-30 |
| With the first two changes | 5.0-5.8 | 3.0-3.5 | 1.8-2.2 | 10.1-11.5 | 19-24 |
| With all four | 4.8-5.4 | 2.5-3.1 | 1.8-2.0 | 9.4-10.9 | 6-8 |

The gain of fewer wakeups is within the noise.

## What stands in the way

**The limit of nearly nothing was missed.** What remains has no large part. The scheduler's ten observations a second and the two renewals of the clock, which every node decodes, take a fifth of the aggregators' time.
The checks of stale checkpoints and the listings take about as much, and all of the stores' time. The rest is the probe's comparison, the allocator and the runtime. A slower clock for idle tasks, or one request
for all tasks' checks, would be the next steps. The first changes the lease's timeouts, and the second the stores' protocol.
