# Clipping without bias

## Problem

The client scaled the encoded integers and rounded toward zero, so any scale below 1 turned every value of one step into 0. At 16 bits
most nonzero values are one step. 1,000 devices sent one `normal(0, 2e-5)` change of 20,000 values, with an encoded norm of 148 and a bound
of 145. The mean was 0.126 times the change, and 87% of it was exactly 0.

## Options

| Option | Result |
|---|---|
| Clip the floats, then round once (chosen for version 2 schemas) | 0.9800 of the change for a `clip_norm` of 0.98 of its norm. The bound needs room for the rounding: see [bounded-weight.md](bounded-weight.md). |
| Scale the integers to the bound, and round at random | Exceeds the bound: for values of one step the squared norm falls by the scale, not by its square. Not built. |
| The same, to the bound less `sqrt(d)` | Always fits, but leaves nothing here: the floats' share of the bound is 105, and `sqrt(d)` is 141. Not built. |
| The same, less a tail bound on the rounding | Costs about 5 units of norm, which erases small bounds, and still needs a fallback in constant time. Not built. |
| Draw the dithers once, and bisect for the largest scale that fits (chosen first; now only for runs of floats) | 0.9345, with 0.2% zeros. Never exceeds the bound. |

0.9345 is all that the bound permits. The weight takes 100 of the 145, and a vector of zeros and ones keeps only the squared ratio of the
norms, `(105 / 109)^2`. The scale depends on the dithers, so it is not strictly independent of any one of them. A value that holds a fraction `f` of
the squared norm can be biased by about `f` steps. A test finds no bias at four standard errors, for values of 1 to 40 steps.

That bias halves a value at a bound of 1, so a task's `norm_bound` now [uses pivotal sampling](bugs/small-norm-bound-biases-clipping.md).

## Cost

Medians of 21 runs at 2,000,000 values, old and new alternately, six times, on a loaded AVX-512 host:

| Step | Before, ms | After, ms |
|---|---|---|
| Clip integers | 2.2 to 3.1 | 4.6 to 9.7 |
| Encode `float32` | 3.8 to 5.6 | 3.9 to 5.7; with `clip_norm`, 4.7 to 6.9 |

An earlier set, while compilers saturated the host, had 4.9 to 22 ms before and 15 to 59 ms after for clipping.

The bisection is ten passes. A search over all 32 bits of the scale would be 32, so it starts from the interval that the norm and `sqrt(d)` give. An
update of a version 2 schema already fits, so it marks all its values as exact and skips the passes.

Before, the client clipped a copy with one routine and the masking clipped that with another, and the constant-time check ran only the
second. Now there is one. The one-round rule still hashes the caller's values, so it does not depend on the dithers. The seed hashes the
clipped values, so two roundings never share a mask.

## A verifier's norm check

An aggregator with one credential could skip validation and publish a sum of any size. Verifiers now require a norm of at most `2.9 * n * bound`. The
worry was a task without a bound, whose slots may wrap: a wrap shortens its own slot but carries into the next. The carries cost a factor of
`2^S / (2^S - 2)`, `S` is at least 12, and the lemma's constant is 2.889, so 2.9 covers them. `scripts/layouts.py` checks it.
