# A small norm bound changed the direction of a clipped update

**Found by.** A model-run test of the arithmetic.

**How it showed.** With `--dimension 2 --norm-bound 1`, 3,000 devices each submitted (100000, 10000). The values of the sum had the ratio 0.05 instead of 0.1.

**Cause.** Clipping drew the dithers first, and then chose the largest scale whose rounded vector fits. So a dither that rounded a value up also lowered the scale.

**Fix.** The scale now depends on no dither. Independent rounding would then need a margin of `sqrt(d)`, which erases small bounds, so the values are rounded by pivotal sampling. That keeps each value's expectation,
and the squared norm exceeds its own by less than one value's step. Refusing small bounds was rejected: it would help no existing task, and leave a smaller bias in all others.

Runs of floats keep the earlier rounding. Their rotation leaves no value with much of the norm, and every float upload would pay for the slower one.

**Cost.** The sampling is sequential. Clipping 2,000,000 integers took 87 to 95 ms of CPU instead of 20 to 30 ms, with the copy of the update, on a saturated AVX-512 host. Only tasks with a `norm_bound` on integers pay that.
A clipped update may be about two steps shorter. Uploads have the same format, and devices of earlier releases keep their bias.

**Test.** `clipping_to_a_small_bound_keeps_the_direction` in `crates/onesum-crypto/src/tests/clipping.rs`.
