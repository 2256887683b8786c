# One norm bound for the whole update

## Problem

Format 3 first proved a task's `norm_bound` for each run. An upload of `r` runs could have `3 * sqrt(r)` times that norm, where release 0.4.0 permitted 2.9 times.
At 2,000,000 values there are about 70 runs, so one hostile device moved a migrated task's mean about 8 times further.

## Argument

All runs share `Pi`, and the projection lemma is stated for a matrix. If the squared projections of all runs add up to `250 * b^2`, each run's are at most that, so the
argument for single runs still excludes an overflow between slots. The lemma then bounds the matrix of all runs by `3 * b`. The sum has at most 2^20 squares below 2^224, and does not wrap.

An honest total is a weighted mean of the projections of unit vectors, with weights that add up to at most 1. By Jensen's inequality its moments are at most those of one run, so a
negative gap keeps its bound of 2^-52. The same holds for the check words.

## Options

The first guess was that equal weights for those groups cost nothing. But a group's weight is the product of its row's and its position's. Once all positions have equal weights,
the runs in one row share a threshold, and the noise of one block could use that of the values or of another block.

| Option | Cost |
|---|---|
| **A row for each block's noise** | The table below |
| One threshold for the noise of up to seven blocks | 1.4 more bits in each coefficient, and a decoding inequality that depends on the row length |
| A committed budget in each run's gap, and a linear equation over the budgets | No bytes, but a second mechanism beside that for short rows. Not built |

Upload bytes for int32 values, 65,535 clients and four seeds, from `scripts/format3_layouts.py`:

| Values | `norm_bound` | Before | After | Word rows |
|--:|--:|--:|--:|---|
| 4,000 | 2^34 | 43,168 | 43,168 | 25, unchanged |
| 200,000 | 2^30 | 1,241,104 | 1,241,104 | 13, unchanged |
| 2,000,000 | 2^36 | 13,388,880 | 13,389,136 | 13 to 18 |
| 33,554,432 | 2^36 | 236,918,848 | 236,922,368 | 192 to 299 |

`b` was the smaller of `norm_bound` and the norm of an extreme run. It is now `norm_bound` itself, up to the 2^39 that the proof's integers permit. A schema's is below 2^37.

## Memory

The extra rows ended a replica at 33,554,432 values and 500,000 clients: an allocation failed under the load of `onesum-launcher`'s memory test. That layout had been close to the cap without them.

| Weights of the word rows | Peak without a `norm_bound` | With one of 2^36 |
|---|--:|--:|
| One array of 16 bytes each, copied into rows of 24 | 63.7 MB | Over the cap |
| Freed row by row during that copy | 60.4 MB | Over the cap |
| **Kept at 16 bytes** | 57.4 MB | 54.9 MB |
