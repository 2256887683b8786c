# Adaptive clipping drove the clip norm to zero

**Found by.** A model-run test of training, on real processes.

**How it showed.** With the guide's `clip` of 0.5 and `clip_norm` of 200, and sparse updates, `is_clipped` stayed 0. The clip norm fell without end, and the step was 0.35% of NumPy's after 14 rounds.

**Cause.** A model's clip norm scaled each `clip` too. An update with fewer than `(clip_norm / clip)^2` nonzero values was then cut by the clips, and never reached the clip norm.

**Fix.** A smaller clip norm leaves the clips unchanged, in encoding and in decoding. Computing only `is_clipped` before the scaled clips would have stopped the fall, but left each value cut to a 400th of the median norm.
On real processes, the applied norm now settles at 1.69 for a median of 1.67, and the step is 80% of NumPy's unclipped mean.

**Cost.** The step of the encoding is unchanged, so sums of old and new devices are valid. An old device still uses the scaled clips, and an old decoder still clamps the mean to them.

## The stated norm exceeded the applied one

If the clips permit a smaller norm than `clip_norm`, the step follows that smaller norm, but a model scales it by its ratio to `clip_norm`. With a permitted norm of 10 and a `clip_norm` of 200, a model's norm of 2 applied as 0.1.
Old and new devices and decoders must agree on the step, so these fixes were compared:

| Option | Result |
|---|---|
| A new schema version, which divides by the norm that the clips permit | Apps of release 0.5.0 could join no task with such a schema, and stored schemas would stay wrong. |
| Another tag in the model's digest | An old decoder would see no clip norm, and use another step than the devices. The mean would be wrong without an error. |
| The publisher multiplies the norm by the inverse ratio | `ModelFile` knows no schema, and would state a norm that is too large. |
| Lower `clip_norm` to the permitted norm in every new schema | Version 3 is then right, also in old apps. But a program that builds its `Schema` from arguments gets another digest than its task has, even if it never uses a model's norm. |
| **Lower it only in a schema with the metric `is_clipped`, and assign no model whose norm its schema cannot apply** | Chosen. With such a `clip_norm`, that metric is always 0 unless models have their own norm. So nearly every program that changes had the wrong norm. |

The same rule lowers `value_bits` against [saturated floats](small-clip-norm-saturates-floats.md). No format changes, and no stored schema or lineage is read differently.

**Cost.** A task with such a stored schema needs a reshape before this release's trainer publishes a smaller norm. A trainer of release 0.5.0 makes no such check.

**Test.** `a_smaller_clip_norm_keeps_the_clips_and_so_clips_a_sparse_update_by_its_norm`, `a_clip_norm_applies_as_stated_if_the_clips_permit_less_than_that_of_the_schema` and `a_stored_schema_refuses_a_clip_norm_of_which_it_would_apply_a_fraction` in `onesum-tensors`, and `test_a_clip_norm_that_the_schema_would_reduce_is_not_assigned` on real processes.
