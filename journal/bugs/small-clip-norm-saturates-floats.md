# A model's smaller clip norm saturates floats in a schema with many integers

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** With 1,600 floats and 20,000 counters, a `clip` of 0.5, a `clip_norm` of 20 and a model's clip norm of 2, a mean of 0.40 was decoded as 0.0625. `clipped_counts` was empty.

**Cause.** Such a schema has no rotation, and its step is so fine that a float near its clip fills an `i32`. The step shrinks with the model's clip norm, and since [the clips stay](adaptive-clip-norm-collapses.md), the quantizer saturated without counting.

**Fix.** Partial: a saturated float counts in `clipped_counts`, as in the previous release, which cut the same float to 0.05.
**Still open:** the float is cut. Keeping it needs a coarser step, on which devices and decoders of both releases must agree, and so a new schema version. Undoing the earlier fix would cut more.

**Cost.** None.

**Test.** `a_float_that_saturates_under_a_smaller_clip_norm_counts_as_clipped` in `onesum-tensors`, and the expected failure `a_smaller_clip_norm_keeps_the_clips_of_a_schema_with_many_integers`.
