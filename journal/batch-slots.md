# One batch limit for a process, and batches that grow at saturation

## Problem

A batch costs the replicas about 10 ms besides its uploads, and one upload of 1,000 values about 3.5 ms. Saturation made batches smaller, which deepened it.

| Cause | Effect |
|---|---|
| Each task had its own limit and its own view of the replicas | Forty tasks queued forty times the batches, and each found a hung replica by itself |
| A batch was formed before it waited for a slot | It could not grow while it waited |
| Queue time counted as work, and a pause of 0.2 s limited a batch to two uploads | The size limit and the fill time fell exactly at saturation |
| A replica that had failed one call ranked with those of a lost zone, which have no load | With four of six replicas left, batches then asked a dead one |

## Limit

Let `P` pairs of a task and a node each start a batch every `T` seconds. Replicas with `C` cores then take `(C - P * f / T) / b` uploads a second, for a fixed cost `f` and a cost `b` of each upload.
Latency bounds `T` to about 1.5 s. So 50 tasks at ten nodes spend about 3 of 32 cores on fixed costs at saturation, while 40 tasks at three nodes spend a large part of a single core.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a batch is formed | When it gets its slot. The wait then fills it, at any rate | Queueing full batches: their size follows a limit that is seconds old |
| The limit | 48 slots for a process, of which a task may use 32 | 32 for both: a light task would wait for an overloaded task's slow batches |
| The order of tasks | The oldest upload first, with at most 1.5 s of its age | One batch for each task in turn, which was built first. After a zone's loss on separate machines, the task with 22% of the load waited 5 to 7 s and the others under 2 s |
| What lowers the limit | A batch's slowest reply | The verifiers' replies: a slow replica has the most load, so it only checks seeds, and its queue was not seen |
| The size limit | 0.6 s of a verifier's work, without the queue time that its launcher reports; twice the largest recent batch; 8 after a pause | See below |
| The wait beside other busy tasks | 60 ms for each, up to 0.6 s | 12 ms: once small tasks go to few nodes, a node sees a third of them. In one run, 66 uploads a second in batches of 1.2 then took 86% of the replicas' core |
| More than 512 calls at a launcher | They wait, and end with their connections | 503: ten nodes with fifty tasks can exceed that number during one slow write, and each refusal is repeated |
| Merging queued requests at a replica | Not built | At saturation the uploads now wait at the aggregators. Three nodes have about 18 batches of 40 tasks at the replicas, so few queued requests share a round. That is an estimate |

The size limit failed `overload` seed 480 twice, with a wait of over 5 s. Its replicas become 250 times slower half a second after large batches, and a burst then got a batch of about 30.
Limiting the first batch after a pause was not enough, because its reply made the earlier size valid again. A pause now also erases that size. All 68 `overload` seeds below 5,000 pass.

Jobs of callers that have left were already dropped at the launcher. At most four that have not started are inside the enclave, so they were left alone.

## Results

Real processes with TLS and etcd ran on one host with AVX-512, at a load average of 80 to 340. Counts are more reliable than times. *Before* is 0f3c66ad. *After* is c1c796a9, which also has
[one admission window](overload-collapse.md), the routing of small tasks, and cheaper commits and seed checks. The runs alternated, and each cell has all of them.

| 300 phones a second, 1,000 values, six replicas on one core | Uploads a second | For each batch | p99 to the verdict, s |
|---|--:|--:|--:|
| 40 tasks, before | 119; 105; 119 | 1.4; 1.6; 1.6 | 15.6; 19.5; 17.1 |
| 40 tasks, after | 156; 157; 163 | 3.7; 2.8; 2.9 | 2.7; 2.7; 2.7 |
| One task, after | 197; 250; 243 | 6.7; 14.1; 15.7 | 1.0; 1.3; 1.4 |

| Unsaturated, one run each | Uploads for each batch | Replicas with launchers, ms for each upload | p99, s |
|---|--:|--:|--:|
| Six tasks of 1,000 to 20,000 values, 130 a second: before | 1.3 | 15.8 | 0.31 |
| After, with six exact sums | 2.9 | 9.9 | 0.34 |
| 2,000,000 values, 26 a second at three nodes: before | 2.7 | 25.7 | 1.25 |
| After | 4.4 | 20.6 | 1.23 |

At full size a batch now has all of a node's uploads of half a second. A rate at which that exceeds one request was not run on this host.

**The shared slots by themselves,** in the order of turns and with 12 ms for each task, were run once beside the earlier build, with 40 tasks. Batches grew from 1.3 to 2.6, the p99 fell from 12.3 to 5.6 s,
and the rate stayed at 115 to 118. On separate machines, 50 tasks after a zone's loss went from 1,200 to 1,500 uploads a second in batches of 3, to 1,720 to 1,900 in batches of about 7, with one run each.
The order by age, the slowest reply and the 60 ms were not timed alone.

## What stands in the way

Forty tasks get 63 to 79% of one task's rate on one core, not 90%. Refused phones try the other aggregators, so every task is at all three, and `P` is 120.
An upload then costs the enclaves 5.2 ms instead of 3.8, and the launchers 0.9 ms instead of 0.3. A longer `T` would exceed the p99 of 3 s, so only a smaller `P` or `f` helps.

The enclave's profile is flat: no function has over 6%. Expanding the X-Wing key once is [not offered by its crate](seed-check.md#not-built).
