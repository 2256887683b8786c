# The arithmetic of validated uploads

[projection.md](projection.md) has the method of measurement and the totals against f86b687.

## Changes to the protocol

| Problem | Change |
|---|---|
| The layout rule accepted any `max_clients`. With few clients the guard bits are too few for the projection not to wrap, and the rule was checked only from 1,000 | A layout needs 1,000, as a task already does |
| A reply under another layout or context would give new linear equations in a key. Only the caller's choice of `id` prevented it | The tag covers both |
| An upload that changed in the spill file would fail the batch check, and its device would be blamed | A single upload that fails is hashed again, and reported as damaged if it differs |
| An opening rested on an assumption | [cancelled-commitments.md](cancelled-commitments.md) |
| Committing to 16,384 hash coefficients took about 4 ms at any dimension | A short message uses only enough of them for the hash to be injective: 1,159 at dimension 2, in 0.5 ms. This binding needs no lattice assumption. The rest of `h` is zero, so that upload sizes follow the same formula |

## Options tried

| Option | Result by itself |
|---|---|
| Precomputed multiples of the generators | A batch check at dimension 2 fell from 0.53 to 0.38 ms. None at dimension 1,000, so only commitments of up to 256 scalars use them |
| Evaluating four rows of shares in a pass | Reply 1.29 to 1.34 ms. Reverted |
| Batched replacements and a bit mask in rejection sampling; a vectorized range check of the slots | Verify 1.03 to 1.04 times f86b687, within the noise. Reverted |
| Packing digits row by row, for longer sequential reads | None |
| A transform for the proof's products, which are quadratic in the rows | Not built. They are 2 million multiplications at 2,000,000 values, and 540 million at the largest dimension, where it would pay. Short updates would need the direct method too |

Bisection tests commitments first. That test is linear and reads no body, so one half's discrepancy gives the
other's, and the survivors need one hash check together.

## Rooflines

For 2,000,000 values with AVX-512, in the quietest runs:

| Step | Limit | Measured |
|---|---|---|
| Validate | BLAKE3 of the body, 2.0 ms | 3.5 ms. Folding takes 15% |
| Reply | 27 transforms, 0.3 ms | 1.3 ms. At 20,000,000 values, 8 ms under load, because `u` grows |
| Add to a batch | Reading the body from memory, 0.6 ms | 1.0 ms, and 11 ms for each batch |

## The simulator

Version 1 commitments were linear in the update, so the simulator added precomputed ones. Now the commitment, the
matrix and the proof all depend on `y`, and so on each device's key: a complete upload has no such shortcut. It can
still be written into a pooled buffer, from a reused update, without hashing the update. A device that will drop out
needs only a tagged header, which `testing::prepare_dropout_header` makes from two short hashes.
