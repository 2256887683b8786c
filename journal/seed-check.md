# The seed check, the column weights and the validator

## Problem

[The first full-size rounds](full-size-format-3.md) cost the replicas 44 ms for each update, and the target leaves them about 12. With AVX2, each of three signers took 7.5 ms to expand a proof's
challenges and check its seeds. The aggregator computes the same column weights `gamma^T * Pi`. No byte of the format could change, and no error bound could grow.

## Method

Two virtual machines without cycle counters, at 2,000,000 int32 values, in ms for one upload.

- **Intel:** Sapphire Rapids at 2.5 GHz, at a load average of 60 to 250, so the figures are minimums of alternating runs. For "AVX2", a temporary program also kept `aes` and `blake3` off AVX-512.
  `cargo bench -p onesum-crypto --bench roles -- avx2` forces only this crate's kernels.
- **Zen 3:** 2.95 GHz, with AVX2 and VAES. With all 32 vCPUs busy, every kernel takes 1.5 to 1.8 times its idle time, so they are hardware threads of shared cores. A full-size round's
  costs are close to the busy figures. **So the number of instructions decides, and not their latency.**

## Each change

| Change | Stage | Intel, AVX2: before | After |
|---|---|--:|--:|
| One lookup of 32 bytes for four rows and all four `gamma_i`, instead of 16-bit multiplications | Expansion | 2.2 | 1.20 |
| Offsets of 16 bits, and unreduced fingerprint weights | Expansion | 1.20 | 1.08 |
| The `c_i` and the keys folded once over the integers, and the pads read as a stream | Seed check, alone | 5.3 | 4.0 |
| A batch's products added by their evaluations | Seed check, in a batch of 8 | 4.0 | 2.7 |
| Vector counters, `Gamma` in 16-bit halves, and the polynomials as one stream | Seed check, in a batch of 8 | 2.8 | 2.6 |
| Up to five primes: each by itself, with a pruned transform of `c` | Seed check, alone, at 8 values | 0.64 | 0.45 |
| The same: no stored polynomials | A round's checker, at 8 values | 0.23 | 0.002 |
| A constant factor in the blocks' combination | A round's checker | 15.1 | 11.8 |
| Bit counts that are narrowed once for 32 coefficients | Adding the seeds | 0.54 | 0.49 |
| The lookups, folded `gamma_i` instead of folded blocks, and no unpacking | Validation, without BLAKE3 | 5.1 | 2.9 |

The changes of one row were timed together. In the profile, `Gamma` went from 0.20 to 0.14.

One run on Zen 3 compared 3104aaf8 with e466635f, which lacks the fifth and the eighth row. These are medians.

| Zen 3 | Idle: before | After | Busy: before | After |
|---|--:|--:|--:|--:|
| Expansion | 1.71 | 1.04 | 2.79 | 1.47 |
| Seed check, alone | 3.47 | 3.00 | 5.99 | 5.57 |
| Seed check, in a batch of 8 | 3.47 | 1.98 | 5.99 | 3.47 |
| Adding the seeds | 0.60 | 0.44 | 0.92 | 0.73 |
| Validation | 7.8 | 6.1 | 12.5 | 10.3 |
| Validation of floats | 4.8 | 3.3 | | |
| Seed check, alone, at 100 values | 0.47 | 0.25 | | |
| Seed check, alone, at 1,000 values | 0.48 | 0.38 | | |

## The batch

[Public weights of the seeds](weighted-link-check.md) later replaced the private ones of this section.

A replica's equation is trilinear in the columns, the key and the mask polynomial, and only the first two belong to an upload. So an upload needs 16 forward transforms: two operands, two folds and
four primes. The 8 inverse transforms and the inner products with 4.7 MB of polynomials are paid once for a batch. Each index in a batch has its own seed weights, so two uploads' errors cannot cancel.
With equal weights, `opposite_errors_of_two_uploads_are_found_modulo_every_prime` fails. Centered weights keep the integers of 32 uploads within four primes.

A failed batch is checked again upload by upload, from 11 kB of each. Bisection would save some transforms, but it gives a false upload a chance at every level, which would exceed 2^-56.
By the stages' times, a batch with one false link share costs about what every batch cost before.

`secret_flow` found that the first version kept structs with padding in a `Vec`. The padding held stale bytes of the stack, and was freed without erasure.

## Many tasks

Thirty tasks of 10,000 to 200,000 values each needed 1.2 to 4.7 MB of polynomials, and a replica has room for a few. Every batch built them again. So a layout with one block now stores none:
a batch samples the block, and takes one inverse transform for each prime outside the basis. That **costs a deployment with one such task** up to 2.6 ms for each batch.

| Intel, AVX2 | Building the polynomials | A batch of one: stored | Sampled | Each of 8: stored | Sampled |
|---|--:|--:|--:|--:|--:|
| 20,000 values | 7.3 | 3.9 | 5.7 | 2.1 | 2.3 |
| 200,000 values | 8.9 | 3.9 | 6.5 | 2.3 | 3.0 |
| 500,000 values, in two blocks, which stay stored | 7.6 | 4.0 | 10.6 | 2.7 | 3.3 |

## The validator

It used to combine the blocks, and then multiply by eight limbs of the `c_i`: 4.3 products for each residue of integers, and 7.3 for floats. Now it combines the `c_i`, reduces that once for each prime, and
takes two products for each residue. Each block has its own equation, so the error is still `1 / q^2`. Combining both would take fewer products still, at four times the error.

| Zen 3, bodies that are not in the cache | Idle | Busy |
|---|--:|--:|
| Compare, then hash, in pieces of 32 to 256 KiB | 6.0-6.2 | 10.3-10.6 |
| The same without a prefetch ahead. Distances of 2 to 16 tiles were equal | 6.4 | 10.9 |
| Hash, then compare | 6.5-6.6 | 11.1-11.2 |
| BLAKE3 alone | 3.7 | 6.3 |

## Column weights

Kernels alone, without AES, as medians. They include the conversion of patterns to indexes.

| Kernel | Zen 3, idle | Zen 3, busy | Intel, busy |
|---|--:|--:|--:|
| Byte indexes, 8 tables of 81 entries in a pass | 0.79 | 1.09 | 1.47 |
| The same, if every pass uses the same tables | 0.73 | 1.05 | 1.45 |
| The same, four stripes in a pass | 0.74 | 1.06 | 1.40 |
| 16-bit offsets, one for each load | 0.81 | 1.20 | 1.21 |
| **16-bit offsets, two for each load** | 0.72 | 1.00 | 1.19 |
| Four for each load | 0.68 | 1.03 | 1.19 |
| `vpshufb` on nibbles, with 6-bit digits | 0.90 | 1.38 | 1.49 |

I expected the 166 kB of tables to cost cache misses, but they cost at most 8%, and prefetching them lost. [An earlier table](validation-kernels.md#decisions) had lost to the multiplications because it
took two passes over 256 entries of 16 bytes. Byte products need 7.3 million instructions with AVX2, as many as the 16-bit ones. Folding the `gamma_i` first saves nothing: two folds also have 120 bits.

## The keystream

The servers expand 27 MB for an update. These are ms for 1 MiB.

| Counters | Zen 3, idle | Zen 3, busy | Intel, 256 bits | Intel, 512 bits |
|---|--:|--:|--:|--:|
| The `ctr` crate | 0.115 | 0.190 | 0.126 | 0.085 |
| **Written in a pass of their own** | 0.100 | 0.155 | 0.109 | 0.110 |
| Written between the batches of `aes`, the best of four forms | | | 0.106 | 0.086 |
| None: the cipher alone | 0.085 | 0.128 | 0.086 | 0.085 |

The second row **loses with 512-bit VAES,** where adding an upload's seeds rose from 0.43 to 0.47 ms. The third row was not timed on Zen 3, and depends on how the compiler treats the library's closure.

## Roofline

These are counts for one signer in a long batch, at Zen 3's four vector instructions, two vector loads or two 256-bit AES rounds in a cycle.

| Work | Million cycles | Share of the profile, in batches of 3 |
|---|--:|--:|
| 16 transforms, at 13 instructions for 8 butterflies | 1.6 | 29% |
| AES-256 of 4.6 MB | 1.0 | 12% |
| 1.8 million lookups | 0.9 | 20% |
| Folds, residues and products | 0.7 | 11% |
| `Gamma`, and the keys' bit counts | 0.3 | 5% |
| A batch's fixed part | | 13% |
| **Total** | **4.5, or 1.5 ms** | The rest is erasure, hashes and scalars |

A signer takes 3.0 ms on an idle core, twice that count. Two busy threads take 4.9 ms each, so the core is at 1.6 times it. **Three signers then cost 15 ms and four additions 3, so the replicas miss their 12 ms
before any proof is verified.** At the roofline, three signers on busy cores would still take 9. The format fixes the keystream and the lookups, and the error bound the transforms.

BLAKE3 is 60% of a validation. Two busy threads run its 2.2 instructions for each byte at about 3.3 in a cycle, of four.

## Not built

| Option | Evidence | Why not |
|---|---|---|
| Ten `f64` FFTs instead of 16 transforms | A loop of the same shape took 42 µs against 38 on Zen 3, and 41 against 69 on Intel. By instruction counts I had expected 2.4 times less | It saves at most 0.3 ms, needs 3 MB of sums, and is exact only under a statistical model of rounding |
| Private primes of 28 bits, without reductions | That loop took 13 to 16% less on Zen 3: about 0.15 ms | A second arithmetic, and a statistical bound on the integers instead of Cauchy-Schwarz |
| Three primes | The weights would have 21 bits | The error would be 2^-40 |
| One fold | The folds are 54% of a signer's profile, so about 4 ms for an update on busy cores | Two honest signers would still give 2^-55, but a device that colludes with a replica would abort a round with probability 2^-28 |
| Adding the seeds while they are checked, and subtracting those that never become members | An estimated 0.4 ms at each signer | The released sum would no longer follow from the certified batches alone |
| An expanded X-Wing key | 40% of an opening's 0.11 ms | The `x-wing` crate does not offer it, and encapsulation stays with vetted crates |
| A faster unmasking | No function has over 14% of its 130 ms | It runs once for a round |
