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
| **Estimate it from the median magnitude of all floats** | Chosen. The rotation gives all floats one error, so the median bounds it from above. A median is a selection, so it has the same bits on every machine. |

Only the first and the chosen option were run. The median needs a temporary copy of the mean, 8 bytes for each float.
If most floats have changed, the estimate includes their change. They then wait in the residual beside a larger row: about three rounds, if the change is steady and exceeds the actual error.

One simulated round had 1,000 members with Zipf words and changes of mean zero, an embedding of 20,000 by 100, a `clip_norm` of 1 and 9 `value_bits`. The other changed rows waited in the residual.

| Norm of an update | Weight of `max_weight` | Moved floats in 8,922 untouched rows | Wholly moved rows, of 11,078 changed |
|--:|--:|--:|--:|
| 0.7 | 1 of 1 | 0 | 11,077 |
| 0.1 | 1 of 1 | 0 | 670 |
| 0.7 | 1 of 100 | 0 | 57 |

## A mean that nowhere exceeds the error

Such a mean was once applied whole, because the estimate may have measured a dense change of small updates, and removing that would stop the whole model. That guess was wrong once the residual existed.
A steady change adds up there, and a model that has not moved gets the same change again. So the mean now enters the residual like any other, and a dense change of 0.8 of the formula's deviation is applied within four rounds.
A change of varied magnitudes [waited about eight](bugs/adam-withholds-dense-change.md), so a row is also applied once three quarters of its floats have the sign of their residual.
The exception was also erratic. The error alone puts one of 2,000,000 floats beyond five deviations in about two rounds of three, so chance decided whether every weight moved.

## What no rule can do

The error of a float is a sum over all members and, through the rotation, over many roundings. It is therefore normal to a close approximation, with a deviation `e` that does not depend on that float.
Take two runs that differ only in one weight, whose true mean is 0 in the first and `z * e` in the second, for `k` rounds. The trainer sees one normal distribution, shifted by `z * sqrt(k)` deviations.
By the Neyman-Pearson lemma, any rule that has moved the weight with probability `p` in the second run has done so in the first with a probability of at least

    Phi(Phi^-1(p) - z * sqrt(k))

That holds whatever the rule knows about `e`, the other weights or the moments. With exact means, Adam moves the second weight by nearly a whole step at once, for any change above `epsilon`, and never moves the first.
A rule that does the former with `p` = 0.99 for `z` = 1 moves the untouched weight in 91% of the runs. One that moves an untouched weight only once in a million runs needs `(4.75 / z) ^ 2` rounds for `p` = 0.5.
So every rule either moves some untouched weights or withholds some changes. Rows avoid that choice only because all floats of a word change together.

The choice for a vector was measured with NumPy copies of the rules, normal errors of a known `e`, `beta1` = 0 and `beta2` = 0.99. Each figure is for 20,000 weights and 100 rounds.

| Rule | Root mean square movement of an untouched weight, in learning rates | Speed at `z` = 0.3 | 1 | 3 | 10 |
|---|--:|--:|--:|--:|--:|
| Exact means | 0 | 0.90 | 0.97 | 0.99 | 1.00 |
| **Keep the error** | 9.5 | 0.28 | 0.69 | 0.94 | 0.99 |
| Add `e` to `epsilon` | 4.8 | 0.14 | 0.41 | 0.72 | 0.90 |
| Add `5 * e` | 1.6 | 0.05 | 0.15 | 0.37 | 0.66 |
| Multiply each step by `max(0, 1 - e^2 / v)`, the share of the second moment that is not error | 1.4 | 0.04 | 0.33 | 0.84 | 0.98 |
| A threshold and a residual for each float | 0.06 | 0.00 | 0.12 | 0.31 | 0.99 |
| That, unless the float's sum of squares over all rounds exceeds the error's | 0.06 | 0.00 | 0.15 | 0.87 | 0.99 |

Two models, each as one vector, then gave these losses. The dense one predicts the next of 1,000 words with 82,024 weights, and `e` is its median first change.
The sparse one is a logistic regression on 200,000 Zipf features, and `e` is 0.2 or 1 times the change from one example. A second seed gave nearly the same order.

| Rule | Dense, 10 rounds | Dense, 100 rounds | Sparse at 0.2, 100 rounds | Sparse at 1, 100 rounds |
|---|--:|--:|--:|--:|
| Exact means | 5.054 | 4.046 | 0.5280 | 0.5280 |
| **Keep the error** | 5.116 | 4.044 | 0.5311 | 0.5399 |
| Add `5 * e` | 5.657 | 4.088 | 0.5366 | 0.5502 |
| Multiply by the share | 5.230 | 4.044 | 0.5297 | 0.5407 |
| Each float | 5.436 | 4.044 | 0.5306 | 0.5514 |
| Each float, with its sum of squares | 5.391 | 4.038 | 0.5291 | 0.5425 |

Keeping the error is nearest to exact means in the first and the last column, and within 0.006 of the best in the others, so a vector keeps it.
The rules for each float would also withhold a [dense change near the error](bugs/adam-freezes-dense-tensor.md) again.

The movement has no drift. The error is symmetric and independent between rounds, and Adam's divisor does not depend on its sign, so the steps have a mean of zero and a root mean square of about one learning rate.
An untouched weight thus moves by about `sqrt(k)` learning rates, while a changed one moves by up to `k`. `unchanged_weights_in_a_vector_with_changes_near_the_error_do_not_drift` checks that on real sums.

## Limits

- A row that has both untouched floats and many changes near the error keeps its error. A vector counts as one row.
- A change below the threshold is late: by about `(5 / z) ^ 2` rounds for `z` deviations in a sparse tensor, and by `(1.5 / z) ^ 2` if every float of its row has such a change. A change that is not repeated stays in the residual, unless it is beyond the threshold.

## The loss

A NumPy copy of the rule ran on the next-word example, with 3,000 words, a width of 32, 200 members, and Gaussian noise for the error of a `level` of 3. Each column is one run.

| Held-out loss | Exact means | With the error | With the error and the rule |
|---|--:|--:|--:|
| After 5 rounds | 6.180 | 6.282 | 6.296 |
| After 15 rounds | 5.510 | 5.520 | 5.501 |

So the rule does not slow dense training. Of the rounds 1, 5, 10 and 15, it applied only to the embedding in the first: later, the small floats of that tensor had a mean square of 2.3 to 4.8.
