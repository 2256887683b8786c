# Where a full-size round's time goes

`benchmarks/round` made these tables from each aggregator's `timing` records and each machine's counters. The load is `scenarios/full-size.toml`, with every phone downloading a model of 4 MB.

## Before the work on speed

This is the first round of [run A1](zones-at-scale.md), with the service of commit 3104aaf8: 27,531 members on 67 virtual machines (AMD EPYC with AVX-512) and a tunnelled network.
Two of the 26 aggregators were 125 ms from all other servers.

| Time | Measured | Limit | How the limit was counted |
|---|--:|--:|---|
| The round, to its result | 182.4 s | 180.3 s | The deadline fixes 180 s, whatever the hardware |
| Its work, if the phones sent at once | | 64 s | 733 GB of uploads, models and checkpoints through 26 machines, at the 440 MB/s of plain TCP. The replicas need 41 s with full batches, and took 91 s of their 18 workers. |
| Close to result | 1.83 s | 0.3 s | Read and gather 14 MB at 440 MB/s each, unmask in 0.06 s, and store five copies of 10 MB |
| A typical receipt | 1.01 s | 0.11 s | Check 0.01 s, certify 0.02 s, two copies of a 14 MB checkpoint 0.06 s, two durable writes 0.02 s |

| Seconds after the first upload | 50% | 90% | All |
|---|--:|--:|--:|
| Uploads: last byte | 90.2 | 150.9 | 178.5 |
| Uploads: verdict | 91.5 | 152.5 | 179.2 |
| Aggregators: last verdict | 178.7 | 178.9 | 179.2 |
| The round closes; has its result | | | 178.5; 180.3 |

| Mean seconds from last byte to verdict | All | Check | Certify | Wait for the commit | Add and store | Append | Watermark |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 1.01 | 0.01 | 0.07 | 0.63 | 0.20 | 0.01 | 0.08 |
| Slowest 1% | 5.14 | 0.02 | 0.23 | 1.32 | 1.58 | 0.28 | 1.70 |
| The far aggregators | 3.00 | 0.01 | 0.22 | 0.86 | 1.31 | 0.25 | 0.36 |

Finalization took 0.81 s to add the checkpoints, 0.26 s for the release, 0.39 s to unmask, 0.25 s to store the sum and 0.04 s to decide, one after the other.

| Share of the cores, until 90% of the verdicts | Computing | Sending: kernel and tunnel | Disk | Taken by the host | Waiting | For |
|---|--:|--:|--:|--:|--:|---|
| 26 aggregators x 4 cores | 5% | 24% | 0% | 16% | 55% | Phones' bytes |
| 6 replicas x 4 | 40% | 7% | 1% | 8% | 44% | Batches |
| 6 stores x 4 | 3% | 17% | 2% | 6% | 72% | Checkpoints |
| 3 etcd members x 2 | 8% | 18% | 2% | 7% | 65% | Commits |

**Why the last were last.**

- The last 10% of the uploads are the phones' own: slow uplinks, and the burst at the deadline.
- 96% of the slowest receipts were at the two far aggregators, whose checkpoints took 1.3 s. The first guess was that the hedge cancelled their writes. It does not. The sockets showed that most checkpoints
  went over a connection that had carried only small requests, so each waited for TCP's window to open. One on a connection that a checkpoint had used took 0.4 s.
- The slowest near aggregator was on a machine that lost 60% of its time to its host.

**What that says.** Only the replicas were busy. They took 59 ms for each member, against 27 ms in their benchmark, because 26 aggregators make batches of one or two uploads.
A typical receipt mostly waits for the commit interval, which is a trade against the checkpoints' 117 GB.

## After it

This is the first round of [run A2](zones-at-scale.md), with the service of commit 29cc1032: 27,581 members on the same layout. These machines lost about half as much time to their hosts, which is part of every gain below.

| Time | Measured | Limit, as above |
|---|--:|--:|
| The round, to its result | 182.1 s | 180.3 s |
| The replicas' work, on 24 workers | 26 s | |
| Close to result | 1.44 s | 0.3 s |
| A typical receipt | 1.00 s | 0.11 s |

| Seconds after the first upload | 50% | 90% | All |
|---|--:|--:|--:|
| Uploads: last byte | 89.5 | 151.0 | 178.8 |
| Uploads: verdict | 90.5 | 151.9 | 179.1 |
| Aggregators: last verdict | 179.0 | 179.1 | 179.1 |
| The round closes; has its result | | | 178.8; 180.2 |

| Mean seconds from last byte to verdict | All | Check | Certify | Wait for the commit | Add and store | Append | Watermark |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 1.00 | 0.00 | 0.15 | 0.50 | 0.24 | 0.02 | 0.08 |
| Slowest 1% | 2.22 | 0.01 | 0.30 | 0.76 | 0.71 | 0.12 | 0.32 |
| The far aggregators | 1.47 | 0.00 | 0.27 | 0.46 | 0.42 | 0.13 | 0.18 |

Finalization took 0.86 s to add the checkpoints, 0.10 s for the release, 0.18 s to unmask, 0.20 s to store the sum and 0.06 s to decide.

| Share of the cores, until 90% of the verdicts | Computing | Sending: kernel and tunnel | Disk | Taken by the host | Waiting | For |
|---|--:|--:|--:|--:|--:|---|
| 26 aggregators x 4 cores | 3% | 23% | 0% | 9% | 64% | Phones' bytes |
| 6 replicas x 4 | 16% | 5% | 0% | 5% | 73% | Batches |
| 6 stores x 4 | 2% | 19% | 2% | 9% | 68% | Checkpoints |
| 3 etcd members x 2 | 6% | 13% | 1% | 6% | 75% | Commits |

69% of the slowest receipts were at the two far aggregators, and 17% at one near aggregator. The busiest machine lost 42% of its time to its host.

**What stands in the way.** The machines mostly wait, and the phones' schedule sets the round's length. A receipt is nine times its limit, because half of it is the wait for the commit interval,
and a shorter interval would multiply the 130 GB of checkpoints. The result is five times its limit. Adding the checkpoints is 60% of that, and the round also closes about 0.6 s after the deadline that phones were last told.

On one host, at the half rate, an update costs 1.02 times the CPU of release 0.4.0, against a target of 0.65. The three pairs gave 63.2, 62.7 and 61.6 ms against 69.9, 61.3 and 61.3.
The replicas and their launchers fell from 47.5 to 29.2 ms, and the target leaves them about 6. The aggregators stayed at 27 ms, although they now run without resident staging.
For floats, commit bb19de12 gave 40.2, 40.2 and 44.9 ms against 49.4, 45.7 and 45.0: 0.88 times, against a target of 0.55. The replicas and their launchers take 22.5 ms of the 25 that the target allows.

## One host, before the work on overload and small tasks

These are single runs of 0f3c66ad on an idle virtual machine with 32 vCPUs of AMD EPYC, which also ran the generator. All sums were exact, and every on-time phone got a receipt.
The commands are `benchmarks/round/one-host scenarios/full-size.toml 70101 OUTPUT` and the same with `scenarios/small-tasks.toml 70102`.

| | Full size | Limit | 30 small tasks | Limit |
|---|--:|--:|--:|--:|
| Members | 27,427 | | 39,073 | |
| The round, to its last result, s | 180.6 | 180.2 | 123.5 | 120.2 |
| Server CPU per update, ms | 69.6 | 29 | 43.1 | 9 |
| Of that: aggregators; replicas and launchers | 35.5; 29.9 | 14.4; 15.0 | 10.4; 20.1 | |
| Stores; etcd | 1.8; 2.4 | | 6.6; 6.1 | |
| Uploads in a commit | 34.9 | | 1.5 | |
| Last bytes: 50%; 90%; all, s | 90.0; 151.1; 178.9 | | 51.2; 92.6; 120.0 | |
| Verdicts: 50%; 90%; all, s | 90.9; 152.1; 179.0 | | 51.5; 92.9; 120.2 | |
| Results: 50%; 90%; all, s | 179.2 | | 122.1; 123.2; 123.4 | |
| Cores until 90% of the verdicts: computing; kernel; disk; idle | 71%; 10%; 0%; 19% | | 63%; 16%; 6%; 14% | |
| The generator's CPU per member, ms | 89.6 | | 24.6 | |

| Mean seconds from last byte to verdict | All | Check | Certify | Wait for the commit | Add and store | Append | Watermark |
|---|--:|--:|--:|--:|--:|--:|--:|
| Full size, typical | 0.84 | 0.02 | 0.33 | 0.35 | 0.11 | 0.01 | 0.03 |
| Full size, slowest 1% | 1.60 | 0.02 | 0.51 | 0.53 | 0.16 | 0.01 | 0.38 |
| Small tasks, typical | 0.33 | 0.00 | 0.19 | 0.06 | 0.02 | 0.01 | 0.06 |
| Small tasks, slowest 1% | 1.46 | 0.00 | 0.83 | 0.14 | 0.11 | 0.08 | 0.31 |

**The limits.** The deadline fixes a round's length, and the result then needs a release and two durable writes. The CPU limits count each stage's operations on a 3 GHz core with full batches, times 1.6 for a busy hardware thread.
A full-size upload needs 9 ms at the aggregator, mostly for decryption, BLAKE3 and the fold, and 9 ms at the replicas for transforms, seed expansion and proofs. A small one needs 4.2 ms at the replicas, 0.6 ms at the aggregator, and a sixteenth of a batch (3.2 ms) and of a commit (2.5 ms).

**Why the last were last.** The last uploads are the phones' own: slow uplinks, and the burst at the deadline. Of the small tasks' slowest receipts, 83% were in one interval of 10 s, at all nodes alike.
Their results waited for each other at the replicas: a release took 0.6 s at the median and a decision 0.9 s, against 0.05 and 0.01 s for one round alone.

**What that says.** The host is busy, so each process must do less. The generator takes more than half of the full-size run's CPU. Of the full-size aggregators' 35.5 ms, only 26.8 fall after the first complete upload:
the report's interval also has the minutes in which the generator proves ahead.
