# The aggregator's CPU time for a full-size upload

## Problem

Server CPU per update had to fall to 0.75 times that of cfa5e4ac, and the aggregators were about half of it: 23 to 35 ms against a limit of 9.
[Earlier work](ingest-roofline.md) had left no single large gap, so each stage was compared with its limit. **The result is about 0.6 ms, which is within the noise of the total.**

## Method

`scenarios/full-size.toml` ran with one aggregator, 1,560 phones in a 45 s round, a median uplink of 20 Mbit/s and resident staging. It had seven vCPUs of an Intel Xeon (model 207), at a load average of 110 to 230.
A preloaded library hid AVX-512 from `CPUID`, so the aggregator and the generator took their AVX2 paths. The builds had no link-time optimization.
`perf record -e cpu-clock -F 1000` sampled the round up to its last upload. 0f3c66ad alternated three times with the changes of this page and of [the generator's](generator-cost.md), with a new seed for each pair. All six sums were exact.
The later build also had 9d91149c, which changes the replicas' accumulators.

## Where the time goes

Figures are ms per member, in run order. About 1.23 uploads' worth of bytes arrive for each member. A stage's limit here is what it takes alone on an idle core of this machine, or 13.9 MB at the
11 to 12 GB/s at which one core reads memory.

| Stage | Before | After | Limit | Bound by |
|---|---|---|--:|---|
| The kernel's copy | 1.81, 1.77, 1.80 | 1.78, 1.73, 1.87 | 1.5 | Memory |
| Decryption | 2.01, 2.02, 2.30 | 2.15, 2.05, 2.37 | Not timed | ring's assembly |
| **The copy to staging** | 1.28, 1.22, 1.28 | **0.97, 0.93, 1.02** | Not timed | Memory |
| BLAKE3 | 5.15, 5.04, 5.93 | 5.28, 5.25, 6.23 | 4.1 | Its assembly: 2.3 with AVX-512 |
| **The fold** | 1.68, 1.79, 2.19 | **1.56, 1.58, 1.92** | 1.2 | Memory |
| Column weights, their residues, the syndromes | 2.01, 2.06, 2.53 | 2.21, 2.09, 2.58 | 1.5 | 1.8 million lookups |
| Addition | 1.63, 1.55, 1.69 | 1.59, 1.55, 1.75 | 1.2 | Memory |
| **Checkpoints: copy, hash, encrypt, send** | 1.39, 1.38, 2.15 | **1.28, 1.25, 1.96** | | The count of commits: 51 to 54, and over 90 in the third pair, whose round was extended |
| The rest of the kernel | 1.60, 1.57, 1.92 | 1.60, 1.52, 1.93 | | |
| Records, HTTP, signatures, handshakes, allocator | 4.42, 4.38, 5.50 | 4.47, 4.61, 5.83 | | Cold code: no function but `memmove` has over 0.15 |
| **Aggregator** | 23.0, 22.8, 27.3 | 22.9, 22.6, 27.5 | | |

The rows that no change touched were 0.4 to 0.9 ms slower in the later runs, which hides the gain in the total. So each gain is read from its own row.

## Changes

| Change | Gain, ms | Why |
|---|--:|---|
| One store fence and one atomic addition for each burst, not for each TLS record | 0.3 | Either waits until the non-temporal stores have reached memory, 1,000 times an upload |
| The fold's inner loop has no bounds check or branch, and prefetches at an even rate | 0.1 to 0.3 | It had compiled to 38 instructions for 8 residues, of which 16 were arithmetic |
| The addition reads the committed checkpoint and writes the next one | 0.1 to 0.2 | It saves a copy of the sum for each commit, two buffers of that size, and the undoing of a void batch |

Validating one of 48 bodies in memory took these times, in ms. Each is the minimum of a run, and the runs alternated.

| | Before | After |
|---|---|---|
| 2,000,000 int32 values, AVX2 | 7.17, 7.17, 7.16 | 6.95, 6.94, 6.91 |
| The same, AVX-512 | 4.88, 4.89, 4.84 | 4.85, 4.85, 4.87 |
| 2,000,000 floats, AVX2 | 3.83, 3.83, 3.82 | 3.74, 3.73, 3.75 |
| 20,000 values, AVX2 | 0.194, 0.195, 0.195 | 0.192, 0.192, 0.192 |

NEON and the portable code were not timed.

## Not built

Gains are estimates.

| Design | Gain, ms | Why not |
|---|--:|---|
| Stage the ciphertext, and decrypt in the pass that validates | 1.5 | A record layer of our own, and prefixes that are not yet authenticated |
| A record layer of our own, with the same copies | 0.8 | It would own key updates and alerts |
| Validate and add a whole batch in one pass | 0.5 | An invalid upload would have to be subtracted, and each validator's table would leave the cache |
| Prefetch the body while the column weights are computed | 0.3 | The lead is lost at each chunk's end, and both wait for the same miss buffers |
| Reduce the folds by 16-bit multiplications, since each prime is 1 modulo 2^15 | 0.25 | 13 operations in place of 21, but it changes a scale that the replicas' check shares |
| Start the body at a chunk's boundary, so that no read is copied | 0.15 | A further chunk for each slot. BLAKE3 loses only about 1% to today's pieces |

## Wrong guesses

- I expected the fold to gain in proportion to its instructions. It gained an eighth, because it now takes as long as the addition's read of the same bytes. With AVX-512 it already did.
- One run before and one after showed 3 ms. The first had a busier host and twice the commits.
- Zeroing new staging pages is no cost of an upload. Prefaulting took 0.12 to 0.15 s for each GiB here, on one thread or eight, and 0.5 s without huge pages. It costs far more only where the host has yet to back the pages.

## What stands in the way

BLAKE3, AES-GCM and four passes over memory are 13 of the 23 ms, and each pass or primitive that has a limit above is within about 1.3 times of it. BLAKE3 leaves the memory idle for 5 ms, but its assembly
has no place for another stream's prefetches. The body's digest is part of the upload format.

A commit starts when its oldest upload is one interval old, so slow replicas shorten the interval, down to half. At 0f3c66ad, a loaded host committed every 0.58 s in place of 1.1.
A full-size commit costs the aggregator and the stores about 70 ms, so that cost doubles just when CPU is short.
