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
The exceptions have a probability of 2^-284 for each choice of seeds, which `scripts/format3_layouts.py` checks. The key's bound adds the seeds' norms, since a device could combine seeds that it had searched separately.
