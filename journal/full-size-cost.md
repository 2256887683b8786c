# The whole service at full size

## Problem

[Release 0.2.0](validation-cost.md) overloaded a new cluster's first round, and cost 1.36 times the server CPU of 0.1.0. Admission, staging, the ledger's view,
checkpoints, finalization and the validation kernels have changed since. Each was timed by itself on a loaded host, and none at full size.

## Method

[performance.md](../docs/performance.md#targets) has the commands. Each of the three series ran on a fresh, otherwise idle virtual machine with 32 vCPUs of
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

## Open questions

- The 180 s rounds miss the receipt target and refuse uploads. The generator used about 20 of the 32 vCPUs and lagged by seconds, and the vCPUs waited 218 s for their host,
  against at most 23 s in any other run. A run with the generator on another machine would separate the service's part.
- Why 40 on-time phones got no receipt in those rounds was not examined.
- A reply and four entries take 2.4 ms alone, and the replicas spent 3.8 ms per member.
