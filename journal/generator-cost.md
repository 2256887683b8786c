# The cost of masking an update

## Problem

`scenarios/full-size.toml` passed once in three runs on a 32-vCPU host that also ran the generator. A profile of both showed that the generator took about 90 ms for each member during the round,
and the whole service about 50. So the generator decided whether the host was saturated. It regenerates each body as it sends it, with the device's own code.

## Where the time went

Figures are the generator's ms per member, with AVX2, by [the method of the aggregator's profile](ingest-kernels.md#method). Each change has a row of its own.

| Stage | Before | After |
|---|---|---|
| **Packing: the residues of the message** | 27.5, 26.2, 28.8 | **12.8, 12.5, 13.9** |
| **Syndromes** and the key's transforms | 10.8, 10.9, 11.9 | **2.2, 2.2, 2.5** |
| **AES-GCM** | 4.0, 4.1, 4.9 | **2.6, 2.5, 2.8** |
| The mask's inverse transforms | 12.8, 12.8, 14.0 | 13.0, 13.1, 15.2 |
| Sampling, products, seeds and copies | 17.3, 17.3, 18.1 | 16.2, 16.1, 17.5 |
| HTTP, sockets and signatures | 18.9, 18.7, 19.9 | 19.4, 18.6, 21.2 |
| **All** | 92.0, 90.8, 97.8 | **66.8, 65.8, 73.4** |

## Changes

**Digits that skip unused bits.** A slot has 51 bits, so that a sum fits, but one device's value has 32. The encoder multiplied all 18 digits of 30 bits by a factor for each of 18 primes.
Its digits now have 32 bits and start where a value does, which gives 11. Narrow slots, such as those of floats, stay densely packed.

**Centered factors.** With factors between `-q / 2` and `q / 2`, 16 products fit one 64-bit sum on average, so most residues take one reduction in place of two. The factors are public, so the terms are grouped
by their actual magnitudes. The negative ones come first, and one complement of the sum changes their sign, so no instruction set needed a signed multiplication.
Together these take about 80 vector operations for 8 residues, from 132. The kernel also prefetches the next digits and its output, which were 121 kB apart. These three were not timed separately.

**Syndromes belong to the update.** A syndrome depends only on its run, and took a transform of length 32,768 in each regeneration: 70 in all. `CommittedUpdate` now holds them, in 420 kB, and pooled updates share them.
A real device computes them once, as before, so it gains only from the packing.

**AES-GCM.** AWS-LC uses VAES only with AVX-512, and [the nodes already took ring](ingest.md#aes-gcm-without-avx-512) on other processors. The client now makes the same choice in a program that has ring anyway.

Regenerating one whole body took these times, in ms. Each is the minimum of a run, and the runs alternated.

| | Before | After |
|---|---|---|
| 2,000,000 int32 values, AVX2 | 42.0, 44.9, 44.3 | 26.8, 26.7, 26.5 |
| The same, AVX-512 | 35.3, 34.1, 35.0 | 21.8, 21.1, 21.6 |
| 2,000,000 floats, AVX2 | 29.1, 28.5, 27.3 | 16.9, 17.6, 16.8 |
| 20,000 values, AVX2 | 4.94, 4.94, 4.95 | 4.12, 4.07, 4.10 |
| 1,000 values, AVX2 | 0.295, 0.294, 0.301 | 0.299, 0.299, 0.301 |

The bodies' bytes are unchanged, which the test vectors check, and `secret_flow` reports nothing. NEON and the portable code were not timed.

A less busy host also makes the service's own CPU time smaller, since its threads share fewer cores. That part of any ratio on one host is no gain of the service.

## Not built

Gains are estimates.

| Design | Gain, ms | Why not |
|---|--:|---|
| Keep a round's mask polynomials | 4 | 17 MB and a cache that only the generator would use |
| Write tiles straight into the pooled chunks | 3 | `write_part` would need a scattered output |
| Two primes for each load of the digits | 2 | Twice the residues in the cache, and the registers are full |
| Winograd's inner product, or products of doubles | 0 | By operation count, neither beats the multiplications that it replaces |
| A pruned transform for the syndromes | 3 | They are no longer computed during a round |

## What stands in the way

Each body has its own key, so it needs 126 inverse transforms and 16.5 MB of sampling, once for [each window](generator-windows.md#regenerating). Sending costs 20 ms in some 260 paced writes, spread over hundreds of functions.
