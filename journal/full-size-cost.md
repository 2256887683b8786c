# The whole service at full size

## Problem

[Release 0.2.0](validation-cost.md) overloaded a new cluster's first round, and cost 1.36 times the server CPU of 0.1.0. Admission, staging, the ledger's view,
checkpoints, finalization and the validation kernels have changed since. Each was timed by itself on a loaded host, and none at full size.

## Method

`docs/performance.md` at commit 8d1ed97 has the commands. Each of the three series ran on a fresh, otherwise idle virtual machine with 32 vCPUs of
AMD EPYC (Zen 3, AVX2) and 128 GB, with Linux 6.18 and etcd 3.4.23, and without a warm-up. f86b687 ran its own `full-size.toml` with
`--set 'cluster.backend="cluster"'`, so without models or faulty phones. Every run is below, in order. All 18 sums were exact, and no faulty phone was accepted.

A pair is the first round, then the second. CPU is in ms per receipted update. Store rates are `write_bytes` over the rounds' nominal length.

## f86b687 against ddca5de

| Measure | f86b687 | ddca5de | f86b687 | ddca5de | f86b687 | ddca5de |
|---|---|---|---|---|---|---|
| Members | 8,127; 8,106 | 7,787; 7,732 | 8,124; 8,104 | 7,787; 7,728 | 8,124; 8,105 | 7,792; 7,728 |
| Server CPU | 46.98; 32.47 | 43.76; 42.49 | 33.28; 33.65 | 40.63; 42.38 | 32.97; 33.06 | 41.35; 43.70 |
| Aggregators | 39.97; 26.14 | 36.20; 34.69 | 27.10; 27.45 | 33.21; 34.61 | 26.54; 26.71 | 33.67; 35.63 |
| Replicas | 0.65; 0.63 | 3.57; 3.68 | 0.66; 0.66 | 3.68; 3.76 | 0.64; 0.64 | 3.65; 3.84 |
| Launchers | 0.07; 0.07 | 0.98; 0.99 | 0.07; 0.07 | 0.98; 0.98 | 0.06; 0.07 | 1.01; 1.03 |
| Stores | 2.75; 2.20 | 1.55; 1.56 | 2.20; 2.21 | 1.35; 1.43 | 2.10; 2.10 | 1.38; 1.50 |
| etcd | 3.54; 3.43 | 1.47; 1.57 | 3.26; 3.26 | 1.41; 1.59 | 3.62; 3.55 | 1.64; 1.71 |
| The kernel's part of server CPU | 22.8; 7.7 | 12.2; 8.4 | 7.8; 7.3 | 8.2; 8.1 | 8.0; 7.5 | 8.5; 8.4 |
| Deadline to result, ms | 798; 633 | 448; 377 | 875; 663 | 549; 404 | 757; 625 | 488; 456 |
| Receipt p99, ms | 598; 598 | 1,057; 1,016 | 586; 594 | 975; 991 | 582; 598 | 958; 1,044 |
| Generator lag p99, ms | 24; 23 | 162; 142 | 23; 23 | 123; 122 | 22; 22 | 123; 185 |
| MB/s of the three stores | 54, 53, 54 | 35, 39, 36 | 53, 55, 53 | 37, 39, 35 | 54, 57, 50 | 38, 37, 35 |

Every on-time phone got a receipt, and no request was answered `overloaded`.

## Two earlier series

dc37634 has the new admission, staging, watch and kernels. It still commits every 500 ms, and lacks the overlapped finalization and ring's cipher suites.

| Measure | dc37634, 60 s rounds | The same again | e81b5dd, 180 s rounds |
|---|---|---|---|
| Members | 7,735; 7,727 | 7,695; 7,730 | 27,293; 27,364 |
| Server CPU | 68.36; 49.13 | 52.90; 49.61 | 48.87; 43.30 |
| Aggregators | 58.45; 39.86 | 43.10; 40.27 | 40.68; 35.33 |
| Replicas | 3.94; 3.94 | 4.06; 3.76 | 4.15; 4.13 |
| Launchers | 1.03; 1.15 | 1.24; 1.20 | 0.99; 1.04 |
| Stores | 3.25; 2.40 | 2.50; 2.43 | 1.65; 1.34 |
| etcd | 1.69; 1.78 | 2.00; 1.94 | 1.40; 1.45 |
| The kernel's part of server CPU | 30.9; 9.8 | 10.5; 9.7 | 14.1; 7.3 |
| Deadline to result, ms | 738; 505 | 838; 512 | 743; 542 |
| Receipt p99, ms | 1,262; 782 | 1,425; 811 | 2,392; 1,769 |
| On-time phones without a receipt | 3 of 7,521; 0 | 11 of 7,504; 0 | 17 of 26,601; 23 of 26,614 |
| `overloaded` replies | 78; 0 | 0; 0 | 1,881; 466 |
| Generator lag p99, ms | 541; 162 | 963; 187 | 6,914; 1,524 |
| MB/s of the three stores | 54, 53, 55 | 55, 53, 54 | 37, 35, 37 |

Commands B and C ran three times at dc37634, at the same time as each other:

| One core, ms | Runs |
|---|---|
| Real replica: a reply, twice in each run | 1.74, 1.72; 1.68, 1.75; 1.68, 1.67 |
| Real replica: an entry | 0.179; 0.169; 0.169 |
| A reply's library call | 1.48; 1.51; 1.48 |
| Validate a body | 6.37; 6.40; 6.34 |
| BLAKE3 of it | 3.79; 3.91; 3.81 |
| Prepare and sign | 68.7; 64.9; 63.8 |
| Check the sum | 56.5; 54.5; 54.7 |
| Audit 28,000 members | 982; 989; 1,055 |

## What the runs show

- **The first round's overload is gone at 60 s rounds:** a p99 of 1.0 s against 18 s, and 100% of the on-time phones against 95.2%. These runs do not say which change did it.
- **The fall from 55.7 to 42.5 ms is mostly the machine.** f86b687 fell too, from 40.8 to 33.1 ms. The ratio went only from 1.36 to 1.29, and the aggregators' from 1.33 to 1.30.
  The earlier baseline ranged from 36.0 to 41.3 ms, so even that gain is uncertain. 0.2.0 itself was not run again.
- **The smaller components did gain.** As ratios to f86b687, etcd went from 0.90 to 0.46, the stores from 0.89 to 0.68, and the replicas from 7.4 to 5.9.
  The aggregators are 82% of the cost, and by themselves exceed the target of 28 ms.
- **A machine's first run pays for its memory.** Its first round had 14 to 31 ms of kernel time per update, whichever commit ran. In the comparison that run was f86b687's,
  so ddca5de's first rounds are those of new processes on a used machine. The two earlier series show a new machine.

The 180 s rounds of e81b5dd missed the receipt target. The generator used about 20 of the 32 vCPUs and lagged by seconds, and the vCPUs waited 218 s for their host.

## f86b687 against bfbf9ab

The same method, after [the work on ingest](ingest-roofline.md), the commit pipeline and a longer commit interval. In run order; the first run was on a new machine.
The last two columns have 13 aggregators, and each ran directly after its commit's third run. All 16 sums were exact, every on-time phone got a receipt, and no request was answered `overloaded`.

| Measure | f86b687 | bfbf9ab | f86b687 | bfbf9ab | f86b687 | bfbf9ab | f86b687, 13 | bfbf9ab, 13 |
|---|---|---|---|---|---|---|---|---|
| Members | 8,125; 8,116 | 7,793; 7,762 | 8,125; 8,106 | 7,790; 7,760 | 8,124; 8,106 | 7,791; 7,761 | 8,063; 8,068 | 7,796; 7,756 |
| Server CPU | 47.44; 32.70 | 36.66; 30.80 | 32.60; 31.96 | 31.13; 31.38 | 32.35; 32.53 | 30.71; 29.70 | 53.52; 52.87 | 43.14; 42.37 |
| Aggregators | 40.53; 26.44 | 29.06; 23.62 | 26.24; 25.57 | 24.12; 24.19 | 26.15; 26.30 | 23.62; 22.71 | 34.24; 33.75 | 30.12; 29.41 |
| Replicas | 0.66; 0.65 | 3.69; 3.57 | 0.63; 0.63 | 3.66; 3.65 | 0.64; 0.66 | 3.52; 3.45 | 0.68; 0.67 | 3.66; 3.60 |
| Launchers | 0.07; 0.07 | 0.78; 0.74 | 0.06; 0.07 | 0.72; 0.77 | 0.07; 0.07 | 0.73; 0.73 | 0.15; 0.14 | 1.04; 1.04 |
| Stores | 2.69; 2.16 | 1.10; 0.94 | 2.11; 2.05 | 0.87; 0.93 | 2.10; 2.08 | 0.88; 0.87 | 8.53; 8.40 | 3.67; 3.74 |
| etcd | 3.50; 3.38 | 2.05; 1.92 | 3.55; 3.65 | 1.76; 1.84 | 3.40; 3.42 | 1.97; 1.94 | 9.92; 9.90 | 4.65; 4.58 |
| The kernel's part | 22.6; 8.0 | 11.7; 6.5 | 8.0; 7.4 | 6.6; 6.5 | 7.8; 7.2 | 6.7; 6.1 | 15.5; 14.9 | 10.9; 10.3 |
| Deadline to result, ms | 756; 786 | 418; 344 | 795; 727 | 442; 331 | 810; 691 | 441; 350 | 861; 808 | 821; 743 |
| Receipt p99, ms | 606; 598 | 1,286; 1,245 | 581; 593 | 1,245; 1,261 | 581; 593 | 1,245; 1,245 | 622; 651 | 1,269; 1,261 |
| Excess wait p99, ms | | 1,564; 1,613 | | 1,523; 1,622 | | 1,507; 1,581 | | 1,515; 1,613 |
| Generator lag p99, ms | 24; 22 | 47; 25 | 22; 22 | 27; 24 | 22; 22 | 27; 24 | 20; 21 | 29; 23 |
| MB/s of the stores | 53, 55, 52 | 27.3, 25.1, 27.2 | 52, 54, 55 | 26.8, 25.4, 27.0 | 56, 54, 51 | 27.5, 26.2, 25.8 | 209, 216, 219 | 109, 109, 111 |
| vCPUs' wait for the host, s | 1.4 | 0.7 | 0.7 | 0.6 | 1.4 | 1.3 | Included | Included |

- **0.95 times f86b687, against a target of 0.85.** The pairs give 0.94, 0.98 and 0.91. The aggregators are now cheaper than the baseline's, and the replicas take 3.6 ms of that gain and the storage's.
- **0.80 times on 13 aggregators, against 0.6.** Ten more nodes add 11.6 ms, where they added 20.3: 5.8 in the aggregators, 2.8 in the stores and 2.7 in etcd.
- etcd's cost rose from 1.6 ms at ddca5de to 1.9. The cause was not examined.

## Six full rounds of 5486caf

40,000 phones in 180 s rounds, on another machine of that kind. The first run was the machine's first large one. The component benchmarks below ran between the runs.
All six sums were exact, all 160,885 on-time phones got a receipt, and no request was answered `overloaded`. Later commits changed the admission window and the etcd client's probes, and did not run at this size on one host.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Members | 27,681; 27,496 | 27,692; 27,496 | 27,691; 27,500 |
| Receipt p99, ms | 1,327; 1,261 | 1,269; 1,376 | 1,261; 1,261 |
| Excess wait p99, ms | 1,671; 1,605 | 1,605; 1,720 | 1,622; 1,630 |
| Deadline to result, ms | 597; 408 | 603; 409 | 537; 427 |
| Server CPU | 36.96; 29.57 | 30.11; 32.62 | 28.73; 29.31 |
| Aggregators | 30.10; 23.19 | 23.69; 25.70 | 22.56; 22.99 |
| Replicas | 3.83; 3.64 | 3.65; 3.90 | 3.57; 3.66 |
| Launchers | 0.76; 0.73 | 0.75; 0.83 | 0.70; 0.71 |
| Stores | 0.99; 0.79 | 0.78; 0.86 | 0.73; 0.76 |
| etcd | 1.29; 1.22 | 1.24; 1.32 | 1.17; 1.19 |
| Generator lag p99, ms | 85; 26 | 28; 104 | 26; 25 |
| MB/s of the stores | 25.1, 26.7, 25.0 | 26.0, 25.6, 24.5 | 25.7, 25.0, 25.7 |
| vCPUs' wait for the host, s | 34 | 330 | 2 |

The rest ran once each, with a wait for the host of under 2 s. The first three rows ran at the same time.

| Benchmark | Result |
|---|---|
| `entries -- 28000` | A reply: 1.73 and 1.74 ms of CPU, 0.58 ms elapsed. An entry: 0.224 ms of CPU, from 0.169 before the enclave's threads; 0.078 ms elapsed. 10.8 MB |
| `codec`, encode and decode in ms | `float16` 8.6, 5.8; `float32` 8.1, 2.9; `float64` 9.3, 3.3; `float32` with noise 28.4, 3.0 |
| Idle etcd members, ticks of 10 ms in three intervals of 8 s | 21, 22, 22; 26, 24, 28; 16, 16, 17 |
| 802d325 with its `brief.toml`, 60 s rounds | Server CPU 45.19; 41.37, of which aggregators 44.09; 40.31. p99 561; 561 ms. Result in 783; 787 ms |
| 5486caf directly afterwards, on the same local backend | Server CPU 28.46; 27.49, of which aggregators 24.18; 23.24. p99 1,245; 1,245 ms. Result in 420; 294 ms. **0.66 times** |

| `check_in -- --repeats 3 --seconds 4` | Achieved a second | Aggregator's cores | Receipt p50; p90; p99, ms |
|---|---:|---:|---|
| None | 0 | 0.69 | 20.2; 23.0; 36.9 |
| At the aggregator, open connections | 19,991 | 2.24 | 21.4; 25.5; 58.6 |
| At the aggregator, a handshake each | 6,025 | 3.51 | 26.2; 39.7; 46.1 |
| At nginx, open connections | 19,994 | 0.75 | 21.1; 25.9; 39.9 |
| At nginx, a handshake each | 788 | 0.71 | 21.5; 26.5; 40.7 |

A case has about 620 receipts, so its p99 rests on six of them. Both cases with handshakes fell short of the 6,667 a second that were asked for.

## After the last change of admission

One run of two full rounds at 12be44b, on a Zen 5 host with one other busy core. Both sums were exact, no phone waited for admission, and every
on-time phone got a receipt. The p99 was 1.20 s in both rounds, and the result took 0.47 and 0.40 s. An update cost 27.0 and 25.0 ms without downloads.

## Open questions

- A first round's result takes 0.1 to 0.2 s longer than a second's.
- A reply and four entries take 2.6 ms alone, and the replicas spend 3.6 ms per member.
- Why nginx completed only 788 handshakes a second was not examined.
