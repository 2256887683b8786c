# One admission rule for every bottleneck

A [window of verdicts](admission-window.md) has replaced this rule.

## Problem

The [rate controller](admission.md) timed a commit's storage calls, so it saw a saturated link and nothing else. With 400,000 small updates
the queue for the replicas grew past the time that a phone waits. Phones sent their bodies again, and 58% got a receipt, after a median of 35 s.

## Choice

A node limits its uploads in progress, by the mean time from a last byte to its verdict. That time includes validation, the batch check,
the commit and the watermark. It needs no comparison with other nodes
and no call from the committer. It is about a quarter shorter than the code that it replaces, and still has 10 constants and a few ratios.

## In a model

`ingest/admission/tests.rs` models one node: a shared link, a validation queue and a group commit. Both controllers ran in it, on 120 s
after the onset. The link cases offer 200 MB/s. The model is deterministic, and I did not repeat the network namespaces of the first design.

| Case | Rate controller: share of capacity; p99, s | Latency: share; p99, s |
|---|---|---|
| This node's link has 160, 100, 50 MB/s | 85%, 87%, 88%; 1.9, 1.9, 2.1 | 93%, 90%, 92%; 2.1, 2.0, 2.2 |
| Every link has 100, 40 MB/s | 94%, 88%; 3.9, 4.4 | 90%, 100%; 2.0, 2.1 |
| Small uploads at 2 and 5 times the validation rate | 100%; 67, 107, and growing | 100%; 1.6, 1.4 |
| Their first 15 s | 7.6, 11.8 | 2.9, **8.2** |
| Uploads of 5 s at 2 and 5 times the validation rate | 100%; 77, 123 | 93%, 98%; **7.9, 26** |
| A start with 25 times the link's capacity waiting | 82%; 2.6 | 76%; 3.1 |

| Case, with spare capacity and 20 uploads a second | Refusals of the rate controller | Latency |
|---|---|---|
| Storage slows to 0.7, 1.5, 3 s a commit | 1, 17, 136 | 0, **151, 256** |
| One commit stalls for 2, 5 s | 27, 42 | 25, 55 |

So slow storage costs more refusals, once: the node must halve its uploads to learn that they are not the cause. Long uploads with slow
validation miss a p99 of 3 s, because a verdict reports on an admission that is 5 s old. Nothing limits a burst before its first late verdict.

## Real processes

One aggregator and four replicas on one core of a loaded host, updates of one value, and a round of 30 s. d969c7a and the new code ran
at the same time on two cores, which they then swapped. Other jobs took a varying share of those cores, so the capacity was 180 to 310
a second. The new build also has faster validation kernels. Every finished round had an exact sum.

| Phones | Build | Round, s | Members a second | Receipts within 2 s; 5 s of the last byte, of all members | Lookups; `unavailable` | Resent, MB |
|---|---|---|---|---|---|---|
| 9,000, near capacity | d969c7a | 29 | 310 | 84%; 98% | 985; 6 | 0 |
| | New | 30 | 292 | 88%; 97% | 68; 81 | 101 |
| 9,000, about 2 times | d969c7a | 75 | 120 | 10%; 14% | 7,473; 4,627 | 320 |
| | New | 31 | 196 | 99%; 99.6% | 0; 53 | 162 |
| 18,000, about 4 times | d969c7a | 156; did not end | 115 | 1%; 4% | 36,812; 33,895 | 1,400 |
| | New | 30; 33 | 184, 183 | 76%, 72%; 98%, 98% | 805, 772; 51, 82 | 65, 44 |

The old rounds took every phone only because their clock stopped. Near capacity the limit cost 2.5% of the members: they were told to return
after the deadline. `Retry-After` is now 1 s while few wait, in place of a random 1 to 4 s; that change was not measured.
The simulator's own p99 was 12 to 20 s, since it starts at a phone's first complete send, which may have been refused.

## What failed

| Version | Result in the model |
|---|---|
| The limit grows and ends with time alone | On a link at a quarter of the load no upload ends for long, so no verdict is late. The limit ended, and the p99 was 28 s. It now grows only on timely verdicts. |
| The limit is the count times target over latency | 82 to 90% of a link, against 90 to 93% with the square root |
| One doubling time of 8 s | A p99 of up to 5.5 s on a link |
| One doubling time of 16 s | A stall of 5 s cost 138 refusals in place of 55, and would hold back a round's ramp |

By reasoning only: the age of the oldest upload lets one hedged query set a limit, and the current count in place of the count at the last byte
lowers the limit again for each verdict of one backlog.
