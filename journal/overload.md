# Uploads under other traffic, within one memory budget

## Problem

In f86b687, waiting devices and floods of cheap requests delayed receipts by seconds, and memory stayed at its peak.

- At `max_connections` the server waited for a grace period to end, so uploads queued behind long polls in the listen queue.
- Each wake-up of an upload waited for every other ready connection, and every ledger read woke every long poll.
- Only staging had a budget, and it never freed a chunk. A connection's future alone had 22 KB.

## Traffic

`cargo bench -p onesum --bench overload`, default settings with TLS, the deployment on 2 cores of an otherwise idle Zen 3 host.
The hard open-file limit was 20,000, so the new build held 14,616 long polls and refused the rest; holding all 40,000 was not measured.
Figures are from three alternating runs. Receipt times are the median of 100 concurrent uploads, in seconds.

| Other traffic | f86b687 | Now |
|---|---|---|
| None | 0.16, 0.22, 0.21 | 0.12, 0.15, 0.13 |
| 18,700 waiting devices | 1.59, 2.79, 3.12 | 0.13, 0.17, 0.18 |
| 40,000 waiting devices | 3.13, 3.29, 4.64 | 0.15, 0.11, 0.19 |
| As those get the outcome | 4.40, 6.80, 0.20 | 0.68, 0.33, 0.33 |
| 2,000 connections that repeat `/metrics` and `/v1/status` | 3.85, 3.97, 3.69 | 0.12, 0.18, 0.20 |
| 10,000 that repeat four other routes | 4.05, 4.79, 3.96 | 0.08, 0.17, 0.09 |
| 100,000 silent connections | 0.54, 0.58, 0.61 | 0.44, 0.23, 0.33 |
| Devices of the 40,000 that got the outcome | 30,592 to 30,938 | all |
| KB per long poll; per silent connection | 50 to 52; 29 to 30 | 30 to 33; 9 to 11 |

The price is that a refused device learns the outcome up to 20 s late. With 18,700 devices, f86b687 took 4 s.

Single runs on a loaded host separate the changes:

| Change | Effect by itself |
|---|---|
| Other responses enter the run queue 64 at a time | The metrics flood: 2.65 to 0.29 s |
| A flood displaces its own class without a grace period | Silent connections: 0.60 to 0.29 s. Waiting devices: 4.6 to 6.3 s, since the evicted return at once. |
| Refusing long polls beyond a share, with `Retry-After` of 1 to 4 s, and waking them only for an outcome | 7.1 to 2.3 s, and 5,300 devices still gave up |
| `Retry-After` equal to the poll's own wait | The table above |

A rate limit per route was not built: it needs a rate for each machine, and a flood would delay that route's honest callers.

## Memory

The shares of the budget are fixed, so that waiting devices cannot take staging memory. Staging frees the slabs that a whole round did not need.
Cohorts of 1,000 rose to 5,000 and fell back over ten rounds, with 100,000 values, on 4 cores of a loaded host. CPU is per full-size
upload against f86b687, side by side at 100 uploads a second and 200 Mbit/s. The new builds fix glibc's mmap and trim thresholds.

| Build | MB in round 2 | MB in round 10 | Peak MB | CPU | Memory-cap test |
|---|---|---|---|---|---|
| f86b687 | 283, 349, 271 | 694, 627, 592 | 1,522, 1,376, 1,299 | 1 | |
| 2 arenas | 283, 277, 250 | 314, 405, 383 | 972, 767, 798 | 1.06, 1.07, 1.12 | Passes |
| **8 arenas** | not run | not run | not run | 1.04, 1.03, 1.01 | Passes |
| 8 arenas per core, the default | 289, 308, 294 | 329, 408, 403 | 1,051, 1,000, 1,119 | 0.97, 1.02, 1.02 | Failed 2 of 3 |

I first chose 2 arenas, because at 40 uploads a second on the loaded host they seemed free. On the idle host that build cost 4 to 6%
at 40 a second and 12 to 14% at 150, which includes the replicas' watermarks. I then expected the thresholds alone to be enough,
and the memory-cap test showed otherwise.
