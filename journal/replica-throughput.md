# Fifty tasks at the replicas, and the fixed cost of a batch

## Problem

With fifty small tasks, a cluster stalled at about 700 uploads a second, while each replica used 0.9 to 1.5 cores. An update of 2,000,000 values cost the replicas 45 ms on Zen 3.

## Profile

`scenarios/fifty-tasks.toml` with one 80 s round, at 3104aaf8, on a Xeon with IFMA under a load average of 40 to 60. The replicas took 7.6 ms for each update.

| Thread of one replica | Running | Waiting for a core |
|---|--:|--:|
| Each of the three workers | 33% | 48% |
| The main thread | 10% | 32% |

So the workers were occupied for four fifths of the time, and the idle cores of a busy host were an illusion. The main thread, which was the first suspect, was not the limit.

| Part of the replicas' time | Share |
|---|--:|
| Opening envelopes, seven times for each upload | 24% |
| The seed check, and the creation of evicted checkers | 24% and 4% |
| Verifying proofs | 15% |
| The feed's expansion of seeds, and its check of certificates | 5% and 5% |
| The main thread: sealing, round keys, statuses | 9% |

The client also limited a batch to two uploads unless a reply had come in the last 0.2 s, which was the batching interval of fifty tasks.

## Memory of a batch

A counting allocator gives the peak beside the request, with six seeds and a `max_clients` of 40,000. It hardly depends on the number of uploads.

| Values | Seed checker, MB | Verifier, MB | The round's shared checker, MB |
|--:|--:|--:|--:|
| 100 | 0.6 | 0.7 | 0 |
| 3,000 | 1.1 | 1.1 | 0.8 |
| 20,000 | 1.9 | 2.0 | 4.7 |
| 200,000 | 2.8 | 3.5 | 4.7 |
| 2,000,000 | 3.3 | 4.7 | 4.7 |

The first estimate, 36 proofs for a batch, had been fitted before the seed check became a batch check. With it and a budget of 33 MB, the launcher's `tests/memory.rs` peaked at 55.4 MB.
With this table, 31 MB and one waiting request, it peaked at 48.2 MB on six workers. Fifty tasks on separate machines reached 52.1 MB resident, so the budget is 30 MB.

## Decisions

[Shared slots](batch-slots.md) later replaced both rules for the size limit.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Workers | One for each core, from three to eight | Always eight: on a small host the extra threads only delay the main thread, and with the default `RLIMIT_MEMLOCK` their stacks do not fit |
| Memory | One budget for running jobs, seed checkers and accumulators. A job's checker is part of its admission | Three fixed limits: a worker that waited for a checker's memory held a lock that every other batch needed |
| The launcher's queue | It bounds the jobs that have not started, which the enclave reports | Bounding all unanswered jobs: eight workers would need 16 MB of requests, also when only one job fits |
| A batch on several threads | Not built | Each part would repeat the fixed cost of the seed check |
| Merging concurrent requests | Not built | The enclave has no clock, and unsaturated replicas rarely hold two requests of one round |
| Batch size | A batch fills during the wait for its commit, for up to 0.6 s | A whole commit interval: admission takes a gap of 1 s for an outage |
| The size limit after a pause | It stays valid while large batches keep starting | Valid for 3 s: a burst at replicas that had just slowed down got batches of 32, and 7 of the 34 `overload` seeds missed their limit. That run also lacked the commit's start from the last byte. With both changes none does |
| The size limit at saturation | At least 0.1 s of work, from the queue time that the launcher reports | The latency for each upload alone: one small batch behind other tasks' jobs pinned the limit at two, and fifty tasks of 20,000 values fell from 1,700 to 250 uploads a second on separate machines. The deterministic simulation reports no queue time, and its slow replicas take 89 ms for one upload, where this floor has no effect |
| A batch that loses an upload | Replicas cache passed checks, and the remainder goes to the same signers | No cache: at 0.5% duplicates, batches of 17 would check 8% of the uploads twice, which is most of their gain |
| The cached seeds | Encrypted under the round key | Plain, and erased at the outcome: a running job could insert some afterwards |
| Feeds | After 32 new members, or with the next probe | After each commit: with fifty tasks a request had two or three members |

## Calls for each upload

| With four replicas | Before | Now | The protocol's least |
|---|--:|--:|--:|
| Seed checks; proof checks; feeds | 3; 2; 4 | 3; 2; 4 | 3; 2; 3 |
| Envelopes opened | 7 | 4 | 3 |
| Round keys derived | One for each request | One for each round and state of the log | |

These follow from the code. Feeding only a quorum would leave the fourth replica a whole round to add after a failure.

## Fifty rounds that close together

With six seeds, an accumulator takes 0.17 MB at 1,000 values and 0.7 MB from 20,000 on. Fifty mixed tasks need 33 MB, so some rounds are fed after their close.
On separate machines, results then took 16 s at the median and up to 47 s, and 50 rounds were finalized 138 times. The code showed three causes, which were fixed together:

| Cause | Now |
|---|---|
| A closed round evicted the largest open round, or any closed one of a higher id, even if that was fully fed | It waits for releases, and then evicts the fewest members. New open rounds leave 4 MB for it |
| A round that was refused once stayed without an accumulator until its close | It is offered again as it grows, so the largest rounds get the memory first |
| A finalizer that fed a round, or waited for its node's other decisions, showed no progress and lost its lease | Both count as progress |

With these, fifty mixed tasks took 284,000 members without a refusal, at a p99 of 1.2 s and 49 MB. But the 22 rounds without an accumulator waited two to three minutes for their release.
The first guess was the eviction order again. The logs show something else: before any fault, reads of batch files timed out after 10 s, while writes were fast and the stores used two of eight cores.
A read took one of a store's eight permits twice, behind each task's listing of its batch files every 2 s. Listings now have their own permits, and become rarer with the task count.

Paging sealed accumulators out to the launcher would remove the late feeds. It was not built: the votes on a release would then wait for a read from the host.

## What stands in the way

| Limit | Measurement |
|---|---|
| Memory, not cores, bounds the workers at full size | A verifier's batch takes 6.7 MB with its request, so three or four run. Batches of 20,000 values take 2.5 MB, and five to seven run |
| The fixed cost of a batch | `cargo bench -p onesum-launcher --bench load` on the Xeon, under a load average of 100 to 160: a verifier takes 7.6 ms for each of 18 uploads and 12.6 ms for one, and a seed checker 4.7 and 6.7 ms |
| One decision at a time | A round takes two decisions of three durable steps each, which was 75 ms in the profiled run |

`scenarios/fifty-tasks.toml` [completed later](zones-at-scale.md), and not on this host. A run of d39ab7b5 with 100 s rounds shared its host with builds, at a load average of 90 to 160, and was interrupted after 86 of its 500 rounds had been checked.
Their sums were exact through seven kills, and no replica passed 25 MB. Its times say nothing about the service: etcd was as slow as the replicas.
