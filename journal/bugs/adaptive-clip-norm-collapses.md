# Adaptive clipping drove the clip norm to zero

**Found by.** A model-run test of training, on real processes.

**How it showed.** With the guide's `clip` of 0.5 and `clip_norm` of 200, and sparse updates, `is_clipped` stayed 0. The clip norm fell without end, and the step was 0.35% of NumPy's after 14 rounds.

**Cause.** A model's clip norm scaled each `clip` too. An update with fewer than `(clip_norm / clip)^2` nonzero values was then cut by the clips, and never reached the clip norm.

**Fix.** A smaller clip norm leaves the clips unchanged, in encoding and in decoding. Computing only `is_clipped` before the scaled clips would have stopped the fall, but left each value cut to a 400th of the median norm.
On real processes, the applied norm now settles at 1.69 for a median of 1.67, and the step is 80% of NumPy's unclipped mean.

**Cost.** The step of the encoding is unchanged, so sums of old and new devices are valid. An old device still uses the scaled clips, and an old decoder still clamps the mean to them.
If the clips permit a smaller norm than `clip_norm`, the norm that applies is below the model's stated one by the same ratio. Changing that would change the step, on which old and new devices must agree.

**Still open:** that ratio. These fixes were considered, and none was built:

| Option | What stands in the way |
|---|---|
| A new schema version, which divides by the norm that the clips permit | A program that builds its `Schema` from arguments would get another digest than its task has. Apps of release 0.5.0 could join no new task with such a schema. It would also fix [saturated floats](small-clip-norm-saturates-floats.md). |
| Another tag in the model's digest | An old device would see no clip norm, and use another step than the decoder. The mean would be wrong without an error. |
| The publisher multiplies the norm by the inverse ratio | It works for the trainer and for `publish-model`, but `ModelFile` knows no schema, and would then state a norm that is too large. |

**Test.** `a_smaller_clip_norm_keeps_the_clips_and_so_clips_a_sparse_update_by_its_norm` in `onesum-tensors`, and the expected failure `a_clip_norm_applies_as_stated_if_the_clips_permit_less_than_that_of_the_schema`.
