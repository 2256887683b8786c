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
