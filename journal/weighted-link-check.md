# One small key for each link check

## Problem

Transforms were the largest part of the replicas' time: 6.7 of 33 ms for an upload of 2,000,000 values, and 3.6 of 12 ms for a small one. [A signer](seed-check.md#the-batch) took 16 for each upload.
It folded both the `c_i` and its seeds' keys under private weights of 30 bits, twice, and the products needed four primes. The transform itself was within 1.3 times its count of instructions, so only fewer transforms could help.

## Decision

The link needs only the sum of all `t_j`. Checking each one was more than soundness asks. Replica `r` now checks one sum, in which seed `j` has the public weight `j - r`.

| | Before | Now |
|---|---|---|
| The key | One for each fold, of 33 bits | One for both folds, of 5 bits |
| What separates the uploads of a batch | Their seeds' private weights | Their own private weights of the `gamma_i` |
| Primes of the integer products | 4 | 3 |
| Forward transforms for an upload | 16, or 20 with five primes | 9 |
| Inverse transforms of the products, for a batch | 8 | 6 |
| Products with `Gamma` | One for each seed | One |

## Soundness

Let `e_j` be the error of `t_j` in one position, modulo one prime, and `f(r)` the sum of `(j - r) * e_j`. Replica `r` lacks seed `r`, which has the weight 0.

- `f(r) - f(r')` is `r' - r` times the sum of the `e_j`, and `r' - r` is at most 5 in magnitude, so it is a unit. If the total is false, `f` is zero at one replica at most.
  A certificate has two honest signers, so one of them has a false equation. Before, an error in `t_r` alone was likewise seen by all but replica `r`.
- If `f` is zero at two replicas, the total is true. Errors such as `(1, -2, 1)` now pass. The aggregator's equation, the release and the result use only totals, and a test shows that the sum is exact.
- `f` is linear, so an upload passes at no replica, at one or at all, as before. The rule that two rejections prove a bad upload is unchanged.
- A false equation passes a fold only if the weights of the `gamma_i` or those of the blocks hide it, with probability `2 / q`. Two folds, in a batch and in the single check after it, give `8 / q^2`. It was `14 / q^2`.
- The `s_j` have the same argument modulo 65,537, without private weights. Each seed's fingerprint is still checked by itself, so the `u_j` and the blindings are those of the proof.

**Three primes suffice.** Cauchy-Schwarz on the columns and the key gives 2^90.1 for 32 uploads, which is too large. But `Pi` is drawn after the seeds' digests, so it stretches no shift of the key by over 2^4.5.
A key's norm is below 2^14, a `gamma`'s is below 2^34, and 128 weights are at most 2^29 each. The integers are thus below 2^88.5, or 0.36 of the primes' product, whatever the private weights are.
The exceptions have a probability of 2^-281 for each header that a device tries, and `scripts/format3_layouts.py` checks that it is below 2^-275. The key's bound adds the seeds' norms, since a device could combine seeds that it had searched separately.

**A second reading.** Another model compared this section with `link_check.rs`, `seed_check.rs`, `shares.rs`, `fold.rs` and `challenges.rs`, and recomputed its numbers. The bound holds, and the code needed no change.

| Step | Finding |
|---|---|
| `Pi` follows the keys | The transcript starts with the header, which has every seed's digest and the upload's id |
| 2^88.5 against the primes | 0.355 of their product at the largest degree. The quotient's estimate errs by at most 0.0035, and may err by 0.145 |
| The `i128` sums | They stay below 2^110, and the reduction takes 2^119 |
| `8 / q^2` | 2^-56.96 at the smallest prime. The weights serve a whole round, so the bound is for each false upload |
| The exceptions | The figure was 2^-284, for one replica's key. Six replicas have six keys, which the script now counts |
| "For each choice of seeds" | Another body also gives another `Pi`, so the unit is a header. The specification lacked this term, and now lists it |

## Method

One core of an Emerald Rapids virtual machine, at a load average of 45 to 80. A temporary program called the library as a replica does, for batches of 8, and the builds alternated five times. Cells are minimums in ms.
The slowest run's total was up to 1.3 times the fastest. "AVX2" restricts only this crate's kernels, so AES kept its 512-bit VAES. No AMD or Arm processor was timed. The NEON code passed its tests and the known answers under qemu.

## Result

The total is what all replicas compute for one upload: the signers, two verifiers, and every replica's sum. The small tasks have six seeds and four signers, and the largest has four and three. Envelopes and signatures are not included.

| Values | AVX2: 0f3c66ad | 1d42c11c | Ratio | AVX-512: 0f3c66ad | 1d42c11c | Ratio |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 3.31 | 2.40 | 0.73 | 2.77 | 1.89 | 0.68 |
| 4,000 | 6.11 | 4.52 | 0.74 | 5.23 | 3.67 | 0.70 |
| 20,000 | 12.58 | 9.28 | 0.74 | 10.78 | 7.45 | 0.69 |
| 200,000 | 17.89 | 14.35 | 0.80 | 15.12 | 11.80 | 0.78 |
| 2,000,000 | 17.55 | 15.05 | 0.86 | 14.70 | 12.43 | 0.85 |

| Change | Stage, at one replica | 20,000 values, AVX2 | AVX-512 | 2,000,000, AVX2 |
|---|---|--:|--:|--:|
| The weighted key, in a build that still sampled each seed's key as well | A signer's upload | 1.76 to 1.36 | 1.37 to 1.13 | 2.13 to 1.67 |
| Only the weighted key, and one product with `Gamma` | The same | 1.36 to 1.04 | 1.13 to 0.79 | 1.67 to 1.40 |
| Three primes, no reversal before the inverse transforms, and one buffer of twiddles | A signer's batch | 2.94 to 2.56 | 2.30 to 1.95 | 1.70 to 1.45 |
| The seeds share their counters, and their bit counts are added by byte. This includes the accumulator's single sum | Adding the seeds | 0.335 to 0.297 | 0.418 to 0.281 | 0.390 to 0.374 |
| A certificate's four votes in one equation, in caff9a36 | A fed batch | | 0.173 to 0.110 | |

The changes of one row were timed together. AVX-512 had no vector kernel of its own for the bit counts, and was slower than AVX2.

**Costs.** With four or five primes, a batch now needs inverse transforms: 0.22 ms instead of 0.09 at 1,000 values. A batch of one still gains there, from 4.8 to 3.8 ms in all.
A phone's masking and proof stayed within 2.5% on all three x86 backends, at 1,000, 20,000 and 2,000,000 values.

Real processes with six replicas took three tasks of 1,000 to 20,000 values. They rejected all 239 faulty phones and no honest one, and the three sums were exact.
`secret_flow` reports nothing, also with six seeds and stored polynomials. Equal `gamma` weights for all uploads, together with seed weights of 1 and -1, fail three tests of `seed_batches.rs`.

## Tried, and not kept

| Change | Result |
|---|---|
| Keeping all of a replica's seeds expanded until the syndromes are checked | 0.4 MB above the batch's estimate at 2^25 values, which `tests/memory.rs` found |
| Transforms in blocks that fit the first-level cache | None: 72.7 against 73.4 µs with AVX2. I had expected the second-level cache to be the limit |
| Eight pairs of vectors in the short layers, or one layer in each pass | 6% and 11% with AVX2 on an idle core, and about 2% when the core was shared. Both add loads and stores, and [Zen 3 had gained from the opposite](ntt.md#avx2-on-zen-3) |
| The quotient's product with `q` in 64-bit lanes | Slower than the previous row |
| No erasure of public buffers, twiddles in one pass, no second clearing of a new sum, and shared loads in the inner products | Together 1 to 3% for small tasks in batches of 2, and 0.4% at full size, within the noise |

## Not built

These are counts, not measurements.

| Option | Gain | Why not |
|---|---|---|
| Five `f64` FFTs instead of nine transforms | 0.1 to 0.5 ms for each signer | Exact only under a statistical model of rounding. A proved bound needs seven |
| Overlap-save, since a small task's `c_i` are short | A quarter of the forward transforms at 20,000 values | A batch needs six more inverse transforms, so it loses below three uploads |
| Storing the coefficients of a single block | 1.5 ms for each signer's batch | 1.5 MB for each of 25 tasks. At saturation, the running jobs would evict them |
| Keeping a signer's sum of a batch for the feed | 4 of 10 expansions of the keys | 64 kB and the pads for every batch until it is fed: about 13 MB with fifty tasks |
| With six replicas, one that checks no seeds | A quarter of the signers' time | Two honest signers would remain, but the promise is that a quorum checks the seeds |

## What stands in the way

| Share of the library's time, AVX2 | 20,000 values, batches of 2 | 2,000,000, batches of 8 |
|---|--:|--:|
| Transforms | 36% | 16% |
| AES, and its counters | 16% | 14% |
| Column weights | 2% | 16% |
| The curve | 10% | 15% |
| The largest other function | 6% | 4% |

The format fixes the AES, the lookups and the points. AES-256 takes about 45 µs for a key of 32,768 coefficients, which is this core's rate of one 512-bit round in each cycle.
A batch must sample and transform the mask polynomial modulo every prime, because an error can be confined to one. So from 20,000 values on, a batch of one block still costs each signer 2.5 ms or more, and only longer batches divide that.
In the real replicas above, X25519 and Ed25519 took a fifth of the time.
