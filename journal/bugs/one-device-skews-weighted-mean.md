# One device skews a mean whose typical weights are far below `max_weight` (open)

**Found** while [bounding the weight](../bounded-weight.md): beside 1,000 members of weight 600, with a `max_weight` of 60,000, one accepted weight scales the mean by 1.73.

**Cause.** The proof bounds only the norm, so a weight can be 4.21 times `max_weight`, of either sign.

**Attempt.** The table has the factor by which one upload can scale that mean, whose norm is 2% of the largest update's. It was computed for each design, by a search over all that it accepts.

| Design | Through the weight alone | With any accepted upload |
|---|---|---|
| Today | 0.70 to 1.73 | -22 to 24 |
| The weight centred on `max_weight / 2`, which halves its range | 0.79 to 1.19 | -19 to 21 |
| An exact range proof of the weight | 0.91 to 1 | -20 to 22 |
| Only what an honest device may send | 0.91 to 1 | -3.6 to 5.5 |

Either change needs a new schema or wire format, and leaves the device 88% or more of its effect, so neither was built.

**No fix is possible.** The last row is the exact weighted mean of permitted inputs. A device of weight 60,000 that sends 0.1, within a clip of 0.5, scales the mean further than
the hostile weight does, and the service must accept it. Only a lower `max_weight` or `clip_norm` limits that. `max_weight` has no default: the task's owner must choose it.

**Test.** `a_permitted_update_scales_the_mean_as_far_as_any_accepted_weight`, and the expected failure `one_weight_scales_the_mean_by_under_a_percent_if_typical_weights_are_small`.
