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

## One host, after that work

cfa5e4ac and b01cd30a alternated on one such machine, with a new seed for each pair. Each cell has the runs in order. Every run passed, with exact sums and a receipt for every on-time phone.
The machine's time ran out before b01cd30a's third run of the small tasks.

| | cfa5e4ac | b01cd30a | Ratio of the medians | Target |
|---|--:|--:|--:|--:|
| Full size: server CPU per update, ms | 69.2; 59.6; 61.3 | 57.1; 53.1; 52.7 | **0.87** | 0.75 |
| The same, from the first complete upload | 59.5; 58.3; 59.8 | 55.8; 51.9; 51.4 | **0.87** | |
| Receipt p99, s | 1.49; 1.42; 1.52 | 1.36; 1.32; 1.31 | | |
| Deadline to result, s | 0.49; 0.50; 0.60 | 0.58; 0.56; 0.51 | | |
| The generator's CPU per member, ms | 89; 86; 88 | 69; 64; 64 | 0.73 | |
| Small tasks: server CPU per update, ms | 42.6; 43.1; 42.6 | 22.5; 22.1 | 0.52 | 0.6 |
| Receipt p99, s | 1.54; 2.20; 1.02 | 0.76; 0.75 | | |
| The slowest result, s | 3.98; 4.14; 3.50 | 1.20; 1.19 | | |

The first full-size run on a new machine pays about 9 ms for each update before any upload, probably because the host must back the resident staging memory. That also explains the 69.6 ms above.
cfa5e4ac passed all three times here, although its generator had limited two of three runs on another such machine. So these passes alone show no gain. The margin does: 32 to 37% of the host is idle, against 18 to 21%.

The next table has b01cd30a's first run of each load, seeds 70402 and 70401.

| | Full size | Limit | 30 small tasks | Limit |
|---|--:|--:|--:|--:|
| The round, to its last result, s | 180.6 | 180.2 | 121.5 | 120.2 |
| Server CPU per update, ms | 57.1 | 29 | 22.5 | 9 |
| Of that: aggregators; replicas and launchers | 26.9; 26.4 | 14.4; 15.0 | 6.9; 10.2 | |
| Stores; etcd | 1.7; 2.1 | | 2.1; 3.1 | |
| Uploads in a commit | 36.3 | | 4.5 | |
| Last bytes: 50%; 90%; all, s | 91.1; 150.8; 178.6 | | 51.3; 93.0; 121.1 | |
| Verdicts: 50%; 90%; all, s | 92.0; 151.7; 178.7 | | 51.6; 93.3; 121.4 | |
| Results: 50%; 90%; all, s | 178.9 | | 120.8; 120.8; 121.5 | |
| Cores until 90% of the verdicts: computing; kernel; disk; idle | 59%; 10%; 0%; 32% | | 47%; 8%; 1%; 45% | |
| Last byte to verdict: typical; slowest 1%, s | 0.83; 1.41 | | 0.33; 0.82 | |
| Of that, certification | 0.30; 0.44 | | 0.26; 0.59 | |

**What stands in the way.** The full-size target leaves 46 ms, and the median run took 53. Its aggregators fell from 27.8 to 24.9 ms, and its replicas from 28.3 to 23.5. Both are within twice their limits,
and the upload format fixes most of what remains: [the hash and the passes over memory](ingest-kernels.md#what-stands-in-the-way), and [the AES and the curve](weighted-link-check.md#what-stands-in-the-way).
The small tasks are 2.5 times their limit, which assumes 16 uploads in a batch and a commit. Ten uploads a second fill no such batch within the latency target.

## One host, after the fixes

The full-size figures of b01cd30a predate the commitments for audits, a checksum and other fixes. So cfa5e4ac (release 0.5.0) and 2f38f80a alternated on one virtual machine with 32 vCPUs of AMD EPYC, without AVX-512. cfa5e4ac ran first in each pair, and there was no warm-up.
The command was `benchmarks/round/one-host scenarios/full-size.toml SEED OUTPUT` after `make build`, with seeds 90401 to 90403 and a limit of 20,000 open files. The two commits have the same scenario, and both ran with the scripts of 2f38f80a.
Each cell has the runs in order. All six passed, with exact sums and a verdict for every phone that stayed. The small tasks were not run again, so their figures remain b01cd30a's.

| | cfa5e4ac | 2f38f80a | Target |
|---|--:|--:|--:|
| Server CPU per update, ms | 74.5; 63.8; 55.0 | 55.1; 54.4; 53.2 | |
| Its ratio in each pair | | 0.74; **0.85**; **0.97** | 0.75 |
| Of that: aggregators | 38.3; 28.5; 24.8 | 26.6; 26.4; 25.6 | |
| Replicas and launchers | 31.4; 31.1; 26.8 | 24.7; 24.2; 24.0 | |
| Stores | 2.22; 1.91; 1.53 | 1.76; 1.75; 1.70 | |
| etcd | 2.55; 2.36; 1.96 | 2.08; 2.09; 1.96 | |
| A replica's peak memory, MB | 42.4; 42.3; 39.5 | 37.6; 36.8; 36.3 | 52 |
| Members | 27,608; 27,675; 27,763 | 27,667; 27,674; 27,766 | |
| On time with a receipt, % | **99.81**; 100.00; 100.00 | 100.00; 100.00; 100.00 | 99.9 |
| Refusals for overload | 16,452; 368; 0 | 0; 0; 0 | |
| Receipt p99, s | **4.15**; **2.01**; 1.37 | 1.35; 1.34; 1.34 | 1.5 |
| Deadline to result, s | **0.56**; **0.57**; 0.49 | **0.59**; 0.50; **0.54** | 0.5 |
| The generator's CPU per member, ms | 98; 94; 81 | 66; 65; 63 | |
| The generator's lag, p99, s | 1.5; 0.4; 0.1 | 0.1; 0.1; 0.1 | |
| Idle share of the cores, % | 11; 15; 27 | 36; 36; 38 | |
| The vCPUs' wait for their host's CPUs, s | 44.6; 12.2; 2.3 | 3.8; 6.1; 2.4 | |

**What that says.** The ratio of the medians is 0.85, which misses its target and is uncertain. The cost of cfa5e4ac fell with the wait for the host, and the only pair with equal waits gave 0.97. The host measured that wait over each whole run, of 341 to 388 s. The guest reported no stolen time.
The median of 2f38f80a lies within the range of b01cd30a on another machine, so these runs show no cost of the fixes. Storing the commitments took 0.06 to 0.09 s of each finalization.

## Overload on one host

The three reproductions ran at once on separate cores of such a machine, once for each build. They stop before their rounds close, so they check no sum. Their controls were not run.

| Case | cfa5e4ac | b01cd30a |
|---|---|---|
| [Two replicas pause](bugs/short-outage-collapses-intake.md): uploads a second before; 30 to 70 s later | 255; 1 | 255; 261 |
| [A zone stops for 60 s](bugs/zone-loss-overload-never-ends.md): the same | 134; 22 | 142; 140 |
| [40 tasks saturate the replicas](bugs/many-tasks-defeat-admission.md): uploads a second; p99 | 118; 27.1 s | 153; 2.7 s |

The saturation benchmark ran once for each build. cfa5e4ac ran two or three cases at a time, and 83751d24 all six, which made its generator lag in two. 83751d24 lacks the last changes to hedges, batch order and handshakes.
Each cell is the share of the capacity and the p99 in seconds.

| Case | cfa5e4ac, 2 times | 5 times | 83751d24, 2 times | 5 times |
|---|---|---|---|---|
| Link | 91%, 2.4 | 102%, 2.2 | 92%, 2.4 | 91%, 2.7 |
| CPU | 70%, 2.5 | 58%, 4.9 | 132%, 2.4 | 72%, 1.7; invalid |
| CPU, small uploads | | | 72%, 0.7 | 53%, 0.7 |
| Staging | 97%, 0.2 | 100%, 0.2 | 99%, 0.7 | 100%, 0.7 |
| Replicas | 113%, 1.0 | 100%, 3.6 | 94%, 1.6 | 91%, 4.7 |
| Storage | 98%, 2.3 | 104%, 4.0 | 101%, 2.3 | 55%, 4.9; invalid |

So five times the capacity still misses its target in all but the link and staging. [The work on admission](overload-collapse.md#what-stands-in-the-way) has the causes for the CPU and the replicas.

**The storage case had not regressed.** Builds of cfa5e4ac and ce71973d, without link-time optimization, later alternated three times on an idle host with 32 vCPUs. The cases below ran at once, and no generator lagged. The benchmark of cfa5e4ac has no case of small uploads.

| Five times the capacity | cfa5e4ac: capacity a second | Share; p99 in each run | ce71973d: capacity a second | Share; p99 in each run |
|---|---|---|---|---|
| Storage | 65 to 68 | 100%, 3.8; 104%, 4.1; 102%, 4.0 | 62 to 65 | 95%, 4.3; 104%, 4.1; 98%, 2.7 |
| Replicas | 43 to 47 | 99%, 5.3; 111%, 3.6; 107%, 3.5 | 62 to 63 | 104%, 3.2; 91%, 5.0; 99%, 3.4 |
| CPU, small uploads | | | 31 to 38 | 105%, 1.2; 43%, 1.4; 63%, 1.0 |

Storage misses its p99 only in the first 8 s of the overload, after the aggregator's restart. Later receipts took at most 2.0 s. At twice the capacity, every case met both targets.

## Fifty tasks without a zone

These are runs [D6 and D7](zones-at-scale.md#the-result), with one seed on the same machines: 400,000 phones in 50 tasks, and a zone lost after 60 s.

| | cfa5e4ac | b01cd30a | Limit |
|---|--:|--:|--:|
| Members | 260,255 | 284,248 | |
| From the first upload to the last result, s | 194.7 | 183.9 | 180.3 |
| Last bytes: 50%; 90%; all, s | 73.5; 161.2; 182.2 | 77.3; 139.6; 181.3 | |
| Aggregators' last verdicts: 50%; 90%; all, s | 182.6; 183.1; 183.1 | 181.8; 182.8; 182.8 | |
| Results: 50%; 90%; all, s | 186.9; 194.0; 194.7 | 183.6; 183.8; 184.0 | |
| Uploads in a batch; in a commit | 2.3 to 3.7; 3.5 | 7.5 to 8.6; 8.0 | |
| CPU of the surviving servers per member, ms | 28.6 | 15.7 | |
| Of that: aggregators; replicas and launchers; stores; etcd | 13.0; 11.6; 2.8; 1.4 | 7.0; 6.6; 1.3; 0.9 | |
| A release; a decision, at the median, s | 4.64; 0.61 | 0.22; 0.22 | |

| Mean seconds from last byte to verdict | All | Certify | Wait for the commit | Add and store | Append | Watermark |
|---|--:|--:|--:|--:|--:|--:|
| cfa5e4ac, typical | 0.82 | 0.38 | 0.15 | 0.11 | 0.03 | 0.15 |
| cfa5e4ac, slowest 1% | 8.39 | 6.48 | 0.57 | 0.65 | 0.18 | 0.51 |
| b01cd30a, typical | 0.62 | 0.42 | 0.07 | 0.03 | 0.02 | 0.08 |
| b01cd30a, slowest 1% | 2.26 | 0.65 | 0.41 | 0.36 | 0.36 | 0.49 |

Each cell below has cfa5e4ac and then b01cd30a. The lost zone's machines count as idle after the loss, so the survivors were busier than these means.

| Share of the cores, until 90% of the verdicts | Computing | Sending: kernel and tunnel | Disk | Taken by the host | Waiting | The busiest machine waited |
|---|--:|--:|--:|--:|--:|--:|
| 10 aggregators x 8 cores | 17%; 11% | 25%; 21% | 0%; 0% | 7%; 8% | 51%; 60% | 36%; 45% |
| 6 replicas x 8 | 27%; 21% | 17%; 11% | 1%; 0% | 7%; 5% | 48%; 63% | 28%; 34% |
| 3 stores x 8 | 5%; 3% | 25%; 16% | 13%; 6% | 6%; 9% | 52%; 67% | 32%; 50% |
| 3 etcd members x 4 | 11%; 7% | 19%; 15% | 2%; 1% | 8%; 7% | 60%; 70% | 34%; 50% |

**Why the last were last.** At cfa5e4ac, refused phones kept the uploads going until the deadline, and the releases then queued at the replicas. At b01cd30a, the last uploads are the phones' own.
The far aggregator had 74% of the slowest receipts, and a third of them came in the 10 s around the loss. The longest stage of a result is now adding the checkpoints, at 1.8 s, with 50 rounds reading from two stores at once.

**What that says.** The machines now mostly wait. A typical receipt spends most of its time in a batch that is filling, which is what halves the batches' cost.
