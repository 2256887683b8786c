# What validation costs

Protocol version 2 validates each upload before its receipt. Its kernels had been timed alone, but the service had not been timed at full rate.

## Method

f86b687 (version 1) and 140c31d alternated three times, without a warm-up, on an otherwise idle virtual machine with 32 vCPUs of
AMD EPYC (Zen 3, AVX2) and 128 GB. `docs/performance.md` at commit 8d1ed97 has the commands. Both used the cluster backend.
Only version 2's scenario has models and 1% faulty phones, which would abort a version 1 round. After each simulation, the three
microbenchmarks ran at the same time. Cells are medians and ranges. All twelve sums were exact.

## The service

| Measure | Version 1 | Version 2 | Ratio |
|---|---|---|---:|
| Second round: CPU per update, ms | 40.8 (36.0-41.3) | 55.7 (55.2-57.5) | 1.36 |
| Of that, aggregators | 32.6 (28.8-33.7) | 43.5 (43.1-45.0) | 1.33 |
| Of that, enclave replicas | 0.72 (0.68-0.73) | 5.30 (5.27-5.43) | 7.4 |
| Of that, launchers | 0.09 (0.07-0.09) | 0.93 (0.90-0.98) | 11 |
| Of that, stores | 2.5 (2.3-2.8) | 2.3 (2.2-2.3) | 0.89 |
| Of that, etcd | 4.1 (4.0-4.9) | 3.7 (3.6-3.8) | 0.90 |
| Second round: members | 8,103 (8,100-8,104) | 7,710 (7,677-7,718) | 0.95 |
| Second round: deadline to result, s | 0.73 (0.71-0.78) | 0.61 (0.59-0.63) | 0.84 |
| Second round: receipt p99, s | 0.63 (0.60-0.64) | 1.00 (0.87-1.29) | 1.6 |
| Second round: on time with a receipt | 100% | 100% (99.95-100) | |
| First round: CPU per update, ms | 39 (34-58) | 70 (62-71) | 1.8 |
| First round: deadline to result, s | 0.84 (0.77-0.90) | 0.99 (0.79-1.16) | 1.2 |
| First round: receipt p99, s | 0.61 (0.59-0.65) | 18.1 (12.3-19.7) | 30 |
| First round: on time with a receipt | 100% | 95.2% (93.3-97.8) | |
| First round: generator lag p99, s | 0.02 (0.02-0.06) | 0.82 (0.59-3.69) | |
| Peak memory of an aggregator, GB | 10.9 (10.8-10.9) | 15.6 (15.5-15.6) | 1.4 |
| Peak memory of a replica, MB | 5.6 (5.3-5.8) | 9.5 (9.4-9.5) | 1.7 |

## One core, in ms

| Operation | Version 1 | Version 2 | Ratio |
|---|---|---|---:|
| Prepare, AVX2 (version 1: mask and commit) | 78 (74-89) | 67 (63-68) | 0.86 |
| Prepare, portable | 194 (177-195) | 130 (128-131) | 0.67 |
| Verify, AVX2 | 44.7 (43.4-45.2) | 39.6 (39.5-40.1) | 0.89 |
| Verify, portable | 152 (152-164) | 100 (99-100) | 0.66 |
| Validate a body, AVX2; BLAKE3 of it | | 6.6 (6.6-7.0); 3.8 (3.6-4.0) | |
| Check and add a batch of 26, AVX2 | | 46.9 (46.7-47.4) | |
| Reply: library call, AVX2; real replica | | 2.31 (2.28-2.33); 2.6 (2.5-3.1) | |
| Real replica, per entry | 0.145 (0.125-0.147) | 0.167 (0.167-0.173) | 1.16 |
| `onesum bench`: prepare and sign | 68 (67-88) | 67 (65-68) | 0.98 |
| `onesum bench`: check the sum | 45 (44-70) | 79 (76-87) | 1.75 |
| The same two on Zen 5 with AVX-512, at a load average of 24 to 31, a few commits later | 55 (45-57); 34 (26-38) | 59 (58-73); 65 (45-70) | 1.08; 1.9 |

## Why the whole check of the sum took twice its kernel

The rows of `onesum bench` are not like for like: version 1 timed only the opening, and version 2 also hashes and parses the result.
Timed alone, those explained 6 ms of 39. In 692 `perf` samples of the call on Zen 5, unpacking the sum took 32%, and growing that vector
by its padding took 20%. A third of all samples were in the kernel, mostly for page faults.

The vector is now allocated with room for the padding. Three alternating runs on a busy Zen 5 gave 61 ms (28-64) before and 34 ms (30-39) after.
The ranges overlap, so the gain rests on the profile more than on these times.

## Open questions

- **The first round's overload.** A whole run took 3,530 CPU seconds (3,480-3,550) against 2,270 (2,000-2,680), so the 135 s simulation
  averaged about 25 of the 32 vCPUs. Most of that is the generator, which can no longer reuse commitments. The servers' kernel time
  per update was 18 ms (13-22) in the first round and 10 ms in the second. CPU contention may have delayed the single-threaded
  replicas, or the aggregators may have reached their staging budget. A run with the generator on another machine would tell.
- **The replicas cost more under load.** A reply and four entries take 3.3 ms alone, and the service spent 5.3 ms per member.
  The queries were not counted, so hedges, queries for uploads that never complete and shared cores are not separated.
