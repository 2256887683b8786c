# One weight scales a mean by up to 73% (open)

**Found by.** A model's calculation while it [bounded the weight](../bounded-weight.md).

**How it shows.** Beside 1,000 members of weight 600, with a `max_weight` of 60,000, one accepted upload with a negative weight multiplies the mean by 1.73.

**Why no fix is possible.** A device may honestly send the weight 60,000 with a zero change. The exact weighted mean then shrinks by 9%, and with a change of 0.1 it grows by 82%.
The service must accept both, so no check of uploads keeps one device's effect under the test's 1%. [The first attempt](one-device-skews-weighted-mean.md) computed that even an exact range proof of the weight leaves 88% of a hostile device's effect.

A second search looked at the decoder instead.

| Option | Why it is no fix |
|---|---|
| Divide by the member count times the previous rounds' mean weight | That is not the weighted mean, and the numerator still has the device's whole share |
| Refuse a total weight far from the previous round's | Honest totals vary with the cohort, and one device could then void any round |
| Cap each weight at a multiple of the typical one | That is `max_weight`, which the task's owner chooses |

**Test.** The expected failure `one_weight_scales_the_mean_by_under_a_percent_if_typical_weights_are_small`, and `a_permitted_update_scales_the_mean_as_far_as_any_accepted_weight`, in `crates/onesum-tensors/tests/norm_bound.rs`.
