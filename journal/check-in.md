# Check-in, model files and the cache

## Problem

A phone could not learn which model to train or when. With 150 s of training in 60 s rounds every upload was late, and at a selection
rate of 1 in 75 every phone trained before it learned that it was not selected. A cache given as a second URL got 6 of 20 downloads and 10 of 20 uploads.

## The reply

| Option | Why not |
|---|---|
| A reply for each device | No cache can share it, and the request names the device |
| The eight signed announcements | By their sizes about 11 KB and 48 signatures for each check-in. The upload verifies its own announcement, so they protect nothing. |
| Seeds only of rounds that have a model | It hides a cohort for longer, but then all 3 million phones poll for a late model instead of 40,000. The aggregators hold the seeds anyway. |
| **Unsigned seeds and relative times of eight rounds** | Chosen. The device plans, so its link and training time stay on it. |

## The file

| Option | Why not |
|---|---|
| The digest of the bytes | Code that has only the tensors computes another digest |
| The digest of the tensors, in any safetensors encoding | A server could give one device another order or other metadata under the same digest |
| A signed manifest in the ledger | A new record that restores and ledger marks would have to carry |
| **One encoding, stored among the round's results** | Chosen. The assignment authenticates the body, and repair, expiry and backup needed no change. |

A model for several rounds is stored once for each: 8 MB beside a round's 390 GB of uploads.

## Receipts while the fleet checks in

`cargo bench -p onesum --bench check_in -- --seconds 4 --repeats 4`, three times. One aggregator with TLS takes 52 small uploads a second and commits every 10 ms.
**The host's 32 cores had a load average of 130 to 340,** so the generator missed its rates of 20,000 and 6,667, and every time includes waits for a core.

| Check-ins | Achieved a second | Aggregator's cores | Receipt p50, ms | p99, ms |
|---|---|---|---|---|
| None | 0 | 0.48; 0.47; 0.48 | 65; 55; 68 | 141; 185; 144 |
| At the aggregator, open connections | 17,707; 18,289; 16,862 | 1.40; 1.38; 1.28 | 156; 110; 167 | 967; 893; 461 |
| At the aggregator, a handshake each | 2,207; 2,454; 1,594 | 1.20; 1.20; 0.94 | 148; 129; 179 | 803; 631; 635 |
| At nginx, open connections | 12,531; 13,071; 11,526 | 0.45; 0.44; 0.42 | 71; 62; 84 | 204; 264; 573 |
| At nginx, a handshake each | 423; 465; 402 | 0.46; 0.46; 0.47 | 71; 61; 73 | 277; 281; 184 |

Behind the cache the aggregator does no measurable work for check-ins, though receipts were slower there too, on the cores that nginx and the generator share with it. Directly, one costs 50 µs, or 310 µs with its handshake, and on this host
receipts were delayed.

Two more runs at 12be44b, with `--repeats 3`, on that Zen 5 host at a load average of 7 to 16, show no delay:

| Check-ins | Achieved a second | Aggregator's cores | Receipt p50, ms | p99, ms |
|---|---|---|---|---|
| None | 0 | 0.68; 0.72 | 19.2; 19.3 | 23.9; 24.6 |
| At the aggregator, open connections | 19,990; 19,991 | 2.66; 2.72 | 19.2; 19.2 | 24.6; 23.8 |
| At the aggregator, a handshake each | 5,850; 5,672 | 3.88; 4.02 | 19.2; 19.3 | 21.5; 21.8 |
| At nginx, open connections | 19,989; 19,992 | 0.70; 0.74 | 19.2; 19.5 | 22.0; 23.6 |
| At nginx, a handshake each | 794; 800 | 0.71; 0.75 | 19.3; 19.5 | 21.8; 22.0 |

[Stale models](stale-models.md) has their effect on convergence.

## Wrong guesses

- Falling back to the aggregators after any failure of a cache. An outage would then send the whole fleet to the origin. Falling back only without an error
  code was too narrow: a cache with a wrong path prefix passes on `not_found`.
- Deadlines one duration apart. After an outage the grid shortens up to five rounds, so the reply predicts that.
