# Isolating wrong hashes

## Problem

An upload whose `h` is wrong, with a commitment that matches it, passes every check but the batch's hash. A phone with a broken
hash kernel sends those. The batch was bisected, and each level added the bodies again and repeated both checks, so half a batch
of them cost 40 times a valid one. No test fault or scenario produced the case. `Fault::WrongHash` and `wrong_hash_share` now do.

## Options

| Option | Why not, or why |
|---|---|
| Bisect, and get the right half by subtraction | Not built. It halves the cost, which still grows with the faulty share. |
| Hash every upload alone after a failure | About 10 ms for each upload, so one faulty phone costs as much as before. Kept as the fallback. |
| One inner product for each body, over random coefficients | Not built. Its rounding error hides every error below about 2^14. |
| **One inner product for each body, over the coefficients that failed** | The tolerance is twice their count, and the weights take one hash. |

The screen refuses only uploads that would fail alone, so it changes no guarantee. Errors that are small, or that cancel within one
upload, evade it and reach the fallback. The check now has a fixed number of steps and one model-sized sum.

## Measurements

CPU ms of `check_batch` on one thread of a Zen 4 VM at a load average of 130 to 290: median and range of three alternating runs.
A wrong hash has bit 31 of one coefficient flipped, and an evasive one has it flipped in two.

| Batch | Faulty | Bisection | Screen |
|---|---|---:|---:|
| 64 of 2,000,000 values | none | 104 (95-138) | 100 (72-167) |
| | 1 | 565 (485-678) | 330 (299-345) |
| | 6 | 1,561 (1,511-2,035) | 311 (307-317) |
| | 32 | 4,203 (3,349-4,596) | 442 (424-500) |
| | 1 evasive | 687 (653-728) | **794 (754-1,262)** |
| | 32 evasive | 3,819 (3,234-4,258) | 958 (935-1,044) |
| 512 of 1,000 values | none | 13 (12-13) | 10 (8-14) |
| | 1 | 78 (72-94) | 22 (15-25) |
| | 256 | 3,108 (3,072-3,274) | 27 (21-29) |
| | 256 evasive | 2,767 (2,475-3,045) | 97 (92-128) |

So any share of faulty phones costs 3 to 4.5 valid batches at full size, and a hostile one about 10. One evasive upload costs more
than it did. Wrong commitments are still bisected, at one multiscalar multiplication for each step.

## Reusing the batch's sum

Each check allocated its sum, which is a new mapping under the aggregator's allocator settings. The committer's `BatchAdder` keeps it.
Checking and adding 26 full-size uploads took 57 ms (47-65) with a fresh sum and 41 ms (39-58) with a reused one, in the same
three processes. Prefetching two tiles ahead was not resolved in these runs: 60 ms (55-69) without it, against those 57.
