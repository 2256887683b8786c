# A model's smaller clip norm saturates floats in a schema with many integers

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** With 1,600 floats and 20,000 counters, a `clip` of 0.5, a `clip_norm` of 20 and a model's clip norm of 2, a mean of 0.40 was decoded as 0.0625. `clipped_counts` was empty.

**Cause.** Such a schema has no rotation, and its step is so fine that a float near its clip fills an `i32`. The step shrinks with the model's clip norm, and since [the clips stay](adaptive-clip-norm-collapses.md), the quantizer saturated without counting.

**Fix.** A new schema with the metric `is_clipped` gets the most `value_bits` at which a float of the whole clip norm fits an `i32`. That is an ordinary schema of version 3, so apps of release 0.5.0 encode it correctly.
For any other schema, a client refuses to assign a model whose norm could saturate a float. The [options](adaptive-clip-norm-collapses.md#the-stated-norm-exceeded-the-applied-one) were the same as for the stated norm.
If an older trainer assigns such a model, a saturated float counts in `clipped_counts`.

**Cost.** The floats' step is up to 64 times coarser, but at most 2^-29 of `clip_norm` at `max_weight`. A wide integer can take more digits.

**Test.** `a_smaller_clip_norm_keeps_the_clips_of_a_schema_with_many_integers`, `a_stored_schema_refuses_exactly_the_clip_norms_that_saturate_a_float` and `a_float_that_saturates_under_a_smaller_clip_norm_counts_as_clipped` in `onesum-tensors`.
