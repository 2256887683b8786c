# FedAdam withheld a dense change of twice the rounding error

**Found by.** A model-run test of the fix for [a mean that nowhere exceeds the error](../rounding-error-under-adam.md#a-mean-that-nowhere-exceeds-the-error), on real processes.

**How it showed.** Updates had 0.5% of `clip_norm`, and their mean was normally distributed, with 2.3 times the actual error. After five sums, the model had 4% of the progress of NumPy's Adam on the same means.

**Cause.** The estimate of the error measured the change, and so did the residual's variance. A normal change then needed about eight rounds to count as dense. The fix's own test had one magnitude, which needs three.

**Fix.** A row's residual is also applied once three quarters of its new floats have that residual's sign. The error alone gives a half, whatever its deviation, and a few changed floats add little. The same run now has 60% of that progress.

**Still open:** such a change is applied in every second round at best. One mean [cannot tell it from the error](../rounding-error-under-adam.md#what-no-rule-can-do) of other updates, and applying that moved every untouched weight.

The same model-run test then measured the progress, as a share of NumPy's on exact means:

| Change, in actual errors | When such a mean was applied whole | Now |
|--:|--:|--:|
| 2.3 | 0.90 | 0.65 |
| 1 | 0.76 | 0.29 |

The fix stays, because the old bug was worse. It moved every untouched weight by a whole step in each such round, where this one costs time.
At 2,000,000 floats, the old rule also withheld such a change by chance in two rounds of three.
A sum can now leave the model unchanged more often. By the code, a fleet with deterministic training then stays out, which is [its known issue](aborted-round-stalls-deterministic-fleet.md).

**Test.** `a_varied_dense_change_that_nowhere_exceeds_the_error_moves_its_weights_in_the_second_round` in `onesum-training`, and the expected failure before it.
