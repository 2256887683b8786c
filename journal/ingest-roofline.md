# The roofline of an update

## Problem

An update cost [42.5 ms of server CPU](full-size-cost.md), 1.29 times that of 0.1.0, against a target of 0.85 times. The aggregators took 34.7 ms.

## Method

The full-size rate in a 60 s round with resident staging, on an otherwise idle virtual machine with 32 vCPUs of Zen 3 (AVX2). The three aggregators of
one cluster ran three variants behind switches, so they shared the traffic and the host. `perf record -e cpu-clock -F 500` sampled them for 26 s of steady load.
Figures are ms per update at a nominal 50 updates a second each. There were four such runs on two machines, so **a variant has one or two runs, not three.**
A gain is read from the symbols that a change touches: totals differ by 0.5 ms between equal variants, and more while memory is prefaulted.

## Roofline and profile

An update is 14.0 MB, and 1.3 times that arrives with the abandoned and late uploads. A batch had 38 updates. Cycles are estimates from instruction counts, or from 20 GB/s
for one core's pass over memory, at 3.2 GHz with an idle sibling thread. The machine has no cycle counter.

| Stage | Cycles a byte | Memory passes | Roofline | First profile | Last profile |
|---|---:|---|---:|---:|---:|
| Socket: the kernel's copy | 0.16 | 1.3 reads | 0.9 | 2.2 | 2.2 |
| Socket: system calls and wake-ups | | | 0.2 | 2.3 | 2.2 |
| TLS: AES-GCM | 0.40 | | 2.3 | 2.9 | 2.9 |
| Copies, up to staging | 0.11 | 1.3 writes | 0.6 | 4.0 | 1.1 |
| BLAKE3 | 0.55 | | 2.4 | 4.5 | 5.0 |
| Validation: the fold, column weights and their keystream | 0.30 | 1 read | 1.3 | 3.1 | 2.6 |
| Validation: the proof | | | 0.3 | 0.7 | 0.7 |
| Records, HTTP, polling, allocator, handshakes, signatures | | | 0.5 | 5.3 | 3.9 |
| Addition | 0.16 | 1 read | 0.7 | 1.8 | 1.0 |
| Batch check: 20 ms for the commitment and 12 for the hash | | 0.1 | 0.8 | 0.9 | 0.9 |
| Checkpoint: copy, hash, encrypt and send twice | | 0.15 | 0.4 | 0.7 | 0.6 |
| Ledger, queries, and wake-ups of the other threads | | | 0.3 | 2.2 | 1.5 |
| **Aggregator** | | **4.9** | **10.7** | **30.6** | **24.6** |
| Replicas: [a reply](validation-kernels.md#roofline) and four entries | | | 1.0 | 3.8 | 3.8 |
| Launchers: five small requests | | | 0.2 | 1.0 | 1.2 |
| Stores: receive, hash and write two copies | | 0.15 | 0.5 | 1.4 | 1.4 |
| etcd: a transaction on three members | | | 0.2 | 1.6 | 1.6 |

The first profile is of the unbuffered stream under hyper, with nothing else changed. The last has every change below. Prefaulting is left out of both. The processes' own
CPU times were about 2 ms above the samples' sum, part of which is the sampling. The last four rows are from the simulator's report, before the replicas' threads,
the checkpoints by range and the longer commit interval.

## Changes

| Change | Symbols | Before | After |
|---|---|---:|---:|
| [The handler reads the stream](direct-body.md) | HTTP threads, user mode | 20.5 | 17.9 |
| Non-temporal stores into staging | The copies | 2.54, 2.60 | 1.62 |
| [Plaintext in place](direct-body.md), and those stores | The copies | 2.71 | 1.16, 1.17 |
| A batch on as many threads as 20 ms of work each need | Switches of all threads, per update | 124 | 60 |
| | Addition, and the pool's switches | 2.41 | 1.71 |
| Adding four packed tiles at once, with a prefetch for each line | Addition | 1.50 | 0.99, 0.96 |
| The fold's prefetches spread over its arithmetic | Fold | 2.41 | 1.91, 1.71 |
| Bursts of 2 MiB and 2 s, from 1 MiB and 1 s | HTTP threads | 21.3 | 20.6 |

The count of switches also includes the first change. On Zen 5 at a load average of 160, a batch of 40 took 1.03 and 1.17 ms per body before the new addition,
and 0.87 and 1.32 after, with AVX-512; 1.04 and 1.10 against 0.87 and 0.93 with AVX2; and 2.5 and 2.6 against 2.0 in portable code. The fold did not change there. NEON was not timed.

## What lost, or was not built

| Design | Result |
|---|---|
| Three HTTP threads in place of 32 | 0.3 to 0.4 ms less in the kernel. Too little for a pool that resizes itself, and a fixed small one caps throughput |
| Burst timers on a shared 25 ms tick | Nothing, as [before](ingest.md#a-shared-tick) |
| Hashing a chunk before folding it | BLAKE3 rose from 4.35 to 5.42, and the fold fell only from 1.91 to 1.60 |
| Reads of 48 KiB in place of 128, in the same variant | AES-GCM did not change, and the kernel rose by 0.4 |
| Prefetching one tile ahead in the addition, not two | 0.97 against 0.99 |
| A fold that never unpacks a tile | Not built: it needs 15 vector operations for 8 residues against 16 |
| Adding in the pass that hashes, and subtracting a failed upload | Not built. It replaces one read of the body by a read and a write of a sum that fits no cache, under a lock |
| Hashing and folding on arrival | Saves the fold's wait for memory, under 1 ms, and does 7.6 ms of work on 1.3 times the bytes |

## Wrong guesses

- [Non-temporal stores lost](ingest.md#hashing-at-completion) on Zen 5 behind hyper, and I expected the fence to cancel their gain here too. It moved only 0.4 of the 1 ms to other symbols.
- I expected most of the pool's cost to be spinning. The addition itself also got faster on fewer threads, from 1.80 to 1.41, since 32 of them wait for the same memory.
- I expected the sizes of the thread pools to be worth 2 ms. Wake-ups come one at a time, so their number barely depends on the pool.

## The whole service

f86b687 and 9d43c06 alternated by [the method of the earlier series](full-size-cost.md#method), in run order. **The host was oversubscribed:** the vCPUs waited 880 to 1,490 s
for it in each run, against at most 23 s in that series, and f86b687 itself took 49 ms in place of 33. Both versions lost on-time phones, whose bytes then count against fewer updates.
A pair is the first round, then the second. All 12 sums were exact.

| Measure | f86b687 | 9d43c06 | f86b687 | 9d43c06 | f86b687 | 9d43c06 |
|---|---|---|---|---|---|---|
| Server CPU per update, ms | 78.2; 49.4 | 46.6; 50.0 | 53.2; 49.1 | 48.6; 53.4 | 51.2; 45.3 | 43.5; 42.2 |
| Aggregators | 68.6; 40.0 | 37.0; 39.5 | 44.0; 40.4 | 38.6; 42.5 | 42.6; 37.1 | 34.2; 33.0 |
| Replicas and launchers | 1.0; 1.0 | 6.2; 6.5 | 1.0; 1.0 | 6.3; 6.5 | 1.0; 1.0 | 6.0; 6.0 |
| Stores and etcd | 8.6; 8.4 | 3.5; 4.0 | 8.2; 7.6 | 3.7; 4.4 | 7.7; 7.3 | 3.3; 3.2 |
| On-time phones with a receipt, % | 88.5; 99.9 | 99.5; 88.8 | 96.5; 94.7 | 92.6; 79.6 | 94.8; 99.9 | 98.6; 99.8 |
| Receipt p99, s | 20.2; 2.7 | 2.5; 3.8 | 7.2; 5.8 | 3.1; 5.7 | 20.2; 2.0 | 2.6; 2.2 |
| Wait for the host, s | 986 | 880 | 1,323 | 1,486 | 1,328 | 960 |

The second rounds' medians give **1.02 times f86b687, a miss.** The last pair, in which both served 99.8% of the phones, gives 0.93.

One more pair ran on an idle host (waits of 1 and 2 s), at e95de4f. It gives **0.94 times, also a miss,** from 1.29. Every sum was exact, and every on-time phone got a receipt.

| Second round | Total, ms | Aggregators | Replicas | Launchers | Stores | etcd | Receipt p99, s | Deadline to result, s | First round's total, ms |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| f86b687 | 34.34 | 27.86 | 0.67 | 0.07 | 2.36 | 3.38 | 0.61 | 0.67 | 48.10, on a new machine |
| e95de4f | 32.16 | 24.80 | 3.71 | 0.76 | 0.99 | 1.90 | 1.27 | 0.36 | 36.93 |

The target is 3.0 ms away. etcd at its own target of 0.7 ms would give 1.2 of those, and replicas at the 2.4 ms that they take alone another 1.3.

## Against the bare server

`cargo bench -p onesum --bench ingest`, in ms per upload. The bare server has the same stream, so it gained too.

| Machine | Bare | Aggregator | With its replicas and launchers | The aggregator before these changes |
|---|---:|---:|---:|---:|
| That Zen 3, three runs of 300 uploads | 22.7, 21.9, 20.7 | 23.9, 25.8, 22.6: 1.05x, 1.18x, 1.09x | 28.3, 30.7, 26.9 | |
| Zen 5 at a load average of 330, one run of 200 | 10.1 | 13.1: **1.30x** | 15.6 | 15.6: 1.54x |

Two more runs on that Zen 5 ended early, because an aggregator answered 503.

## What remains

Decryption, BLAKE3, the kernel's copy and validation are 13.4 of the aggregator's 24.6 ms, and the protocol needs them.
About 7.6 ms is wake-ups and cold code, in hundreds of symbols of which none has over 0.6 ms. The replicas and their launchers are 4 to 5 ms above those of 0.1.0.
