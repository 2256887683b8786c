# Projecting an update on every instruction set

## Problem

A device multiplies 150 rows of 16,128 values by a ternary matrix of 256 rows: 620 million signed additions. The
prototype was fast only with AVX-512, and phones have NEON. The aggregator and the enclave also need the matrix, for
every upload.

## Method

Virtual Zen 5 cores, shared with other builds at a load average of 20 to 100. Separate processes differed by a factor
of two, so variants and f86b687 were linked into one program and alternated 31 times. Ratios are medians of
neighbouring runs, with the 10th and 90th percentiles. No Arm processor was timed.

## The device

Bucket sums need only 64-bit additions, so one plain loop vectorizes everywhere. Eight message rows make a cache line.
Each column is added to one bucket for each band of matrix rows, and only the public matrix selects addresses.

| Option | Result by itself |
|---|---|
| Buckets of 4 matrix rows, indexed by keystream bytes; 1 or 2 bands in a pass | Kernel alone: 29 or 23 ms with AVX-512, 28 or 25 with AVX2, 48 or 41 with SSE2 |
| Tables of the 81 sums of 4 columns, which replace stores by loads | In the same run, 29 ms with AVX2 and 44 with SSE2. The AVX-512 build took 162. Rejected |
| 16-bit dot products | Not built. It needs 35 million multiplications with AVX-512BW, but 283 million with NEON's `smlal`, against 54 million additions |
| Noise in the top 21 bits of value lanes | 16 batches instead of 19. Kept; not timed alone |
| Base-3 indices, 5 matrix rows in a band | 52 additions for a column instead of 64. Prepare fell from 0.80 to 0.73 ms at dimension 2; the full-size runs were too noisy to quote. Kept |
| 6 rows in a band, with 729 buckets | Prepare 36.6 to 36.7 ms. Rejected |
| 2, 4 or 13 bands in a pass | Prepare 1.28, 1.22 or 1.18 times f86b687 with AVX-512; no change with AVX2 or portable code. Kept 13 |
| Padding between the bands' buckets, against 4 KiB aliasing | None |

The wrong guess was that the buckets must fit the first-level cache. Streaming the 1 MB of columns costs more.

The kernel makes 13.4 million read-modify-writes of a cache line. At one a cycle that is about 4 ms. It takes about
12 ms, a third of prepare, and AVX2 takes no longer, so the limit is the cache and not the arithmetic.

## The servers

They need only `gamma^T * Pi`. With weights uniform modulo `Q`, that is 18 products: two pairs and nine primes. The
soundness argument considers one prime at a time, so the same integers can serve all primes. That leaves two products,
from a million 16-byte table lookups, in about 0.3 ms. It also lets the validator work one stripe at a time, in 10 kB.

## Result

| 2,000,000 values | Prepare, ms | Against f86b687 | Verify, ms | Against f86b687 |
|---|---:|---|---:|---|
| AVX-512 | 36 | 1.18 (1.10 to 1.27) | 20 | 1.04 (0.99 to 1.21) |
| AVX2 | 42 | 0.93 (0.89 to 1.03) | 27 | 0.83 (0.79 to 0.92) |
| Portable | 103 | 0.71 (0.63 to 0.80) | 78 | 0.61 (0.58 to 0.68) |

Prepare is one attempt with all its hashing. Verify omits parsing, which takes 2 ms. The AES, BLAKE3 and curve
libraries used their own vector code in every row. Verify misses 1.0 with AVX-512 because of the digest in
[cancelled-commitments.md](cancelled-commitments.md), which hashes 14.7 MB in about 2 ms.
