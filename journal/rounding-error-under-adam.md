# The rounding error under Adam

## Problem

A model of 2,000,000 floats gets a `level` of 3, and the mean of 1,000 members then has an error of 3e-6 in every float. Adam divides each change by its own size.
So in one real round, the rows of an embedding that no device had changed moved by 91% of the learning rate. With exact means they stay.

## Options

The figures are derived for that round, whose changed rows had a mean of 1e-3. Only the chosen option was run.

| Option | Result |
|---|---|
| More `value_bits` by default | The error must fall to 1e-9, a hundredth of `epsilon`. That takes 12 more bits, and so 3 MB more than the upload's limit of 6.5 MB. It helps no existing task. |
| An `epsilon` from the schema's step | For a drift below 1%, it must be 2.4e-4. The changed rows then lose a fifth of their step. |
| Zero for every float within five deviations | It stops a dense change that is near the error, which Adam otherwise follows over many rounds. Small updates also have a smaller error than the formula's, so their whole mean would vanish. |
| A test for each row | It misses a transposed embedding and a flat vector. It was [added later](#rows), beside the chosen rule. |
| **That threshold, only where the small floats are nothing but error** | Chosen. In the real round, the untouched rows move by 0.00% of the learning rate, and the step's error is 1% of its norm instead of 9.1 times it. |

## The rule

The small floats of a tensor have a mean square of 1 variance if they are error alone, and of 8.3 if they are the centre of a wide distribution. A tensor above 1.5 keeps all of its floats.
So does one whose excess over 1 is more than five standard errors, unless its floats beyond the threshold explain that: each may have one changed float within the threshold. A limit from the standard error alone would let the few small changes of a large embedding bring its error back.
The deviation is [estimated from the mean](#the-actual-deviation), because small updates have a smaller error than the formula's.

The rule is part of the lineage's arithmetic, and so of its version. It does not apply to `FedAvg`, for which the error is small and has no bias, or to a schema with noise.

## The residual

One mean cannot tell a dense change below `(50 / s) ^ 0.25` deviations, in `s` floats, from none, so such a tensor [never moved](bugs/adam-freezes-dense-tensor.md). The removed floats now add up in a residual.
After `k` rounds its error has `sqrt(k)` deviations, while a steady change has grown `k` times. The question was when to apply it.

| Option | Result |
|---|---|
| Test the mean of a tensor's floats in one round | It passes a test in which all changes have one sign, and no real model. |
| Add the residual to the next mean, and apply the same rule | The sum of squares also grows with a few steady changes. If 1% of a million floats change by 0.3 deviations, the tensor counts as dense after 8 rounds, and its untouched rows take a whole step. |
| Apply only each float beyond five deviations of the residual | Untouched floats stay, but a change of 0.1 deviations waits about 2,500 rounds. |
| **That, and the whole residual once under 30% of its floats are within one deviation** | Chosen. The error alone leaves 68% there, so more than half of the floats must have changed. A change of 0.1 deviations is applied after about 230 rounds, and one of 0.3 after about 25. |

The figures are derived, and only the chosen option was run. A checkpoint grows by 8 bytes for each float of a tensor that loses any, from 24.

## Rows

The rule for a whole tensor failed for [words from a Zipf distribution](bugs/adam-moves-untyped-words.md): the rare words' rows are near the error, so the embedding was never sparse.
So a tensor that is not sparse still loses each row whose sum of squares the error alone explains. For 100 floats, that is a mean square below 1.96.
A row with a true change below one deviation is among those, so the residual has a variance and a test for each row. Requiring that the removed rows be error alone together would fail for the same tail.
The loss below was measured before the residual and this test.

A row of a sparse tensor is tested too, on its small floats, so that [a rare word's change](bugs/adam-drops-rare-word.md) does not enter the residual.

## The actual deviation

A value of `x` steps, far below 1, is rounded with a variance of about `|x|` and not 1/6. So the formula is only an upper bound, and a dense change of small updates can lie wholly below it.

| Option | Result |
|---|---|
| Remove nothing if the removed floats would be most of the mean | The first rule. In a large embedding the error is most of the mean even if the changed rows are far above it, so [untouched rows moved](bugs/adam-moves-rows-with-small-updates.md). |
| Remove nothing unless a row exceeds the formula's deviation | It misses rows between the actual deviation and the formula's. |
| Estimate the deviation from the smallest row | A confidence bound from 100 floats is about 1.4 times too large, and a vector has no rows. |
| **Estimate it from the median magnitude of all floats, and remove nothing unless a row or a float exceeds the estimate** | Chosen. The rotation gives all floats one error, so the median bounds it from above. A median is a selection, so it has the same bits on every machine. |

Only the first and the chosen option were run. The median needs a temporary copy of the mean, 8 bytes for each float.
If most floats have changed, the estimate includes their change. They then wait in the residual beside a larger row: about three rounds, if the change is steady and exceeds the actual error.

One simulated round had 1,000 members with Zipf words and changes of mean zero, an embedding of 20,000 by 100, a `clip_norm` of 1 and 9 `value_bits`. The other changed rows waited in the residual.

| Norm of an update | Weight of `max_weight` | Moved floats in 8,922 untouched rows | Wholly moved rows, of 11,078 changed |
|--:|--:|--:|--:|
| 0.7 | 1 of 1 | 0 | 11,077 |
| 0.1 | 1 of 1 | 0 | 670 |
| 0.7 | 1 of 100 | 0 | 57 |

## Limits

- If no row exceeds the estimate, the mean is applied with its error. One mean cannot tell that error from a dense change of small updates, and removing it would stop the whole model.
- A row that has both untouched floats and many changes near the error keeps its error. A vector counts as one row. One mean cannot separate those floats, and removing them all would hold back every dense vector near the error.
- A change below the threshold is late: by about `(5 / z) ^ 2` rounds for `z` deviations in a sparse tensor, and by `(1.5 / z) ^ 2` if every float of its row has such a change. A change that is not repeated stays in the residual, unless it is beyond the threshold.

## The loss

A NumPy copy of the rule ran on the next-word example, with 3,000 words, a width of 32, 200 members, and Gaussian noise for the error of a `level` of 3. Each column is one run.

| Held-out loss | Exact means | With the error | With the error and the rule |
|---|--:|--:|--:|
| After 5 rounds | 6.180 | 6.282 | 6.296 |
| After 15 rounds | 5.510 | 5.520 | 5.501 |

So the rule does not slow dense training. Of the rounds 1, 5, 10 and 15, it applied only to the embedding in the first: later, the small floats of that tensor had a mean square of 2.3 to 4.8.
