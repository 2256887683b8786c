# Bounding a device's weight

## Problem

The weight was one unscaled value, and `decode` divided by its sum. The proof bounds only the Euclidean norm, in which that value is negligible.
Beside 1,000 members that sent 0.01 at weight 600, one accepted upload gave a mean of 0.1 (weight -540,000), of 0.000099 (60,000,000), or a
decoding error that ended the trainer (-600,001). The norm bound was also in rounding steps, so `norm_bound=5` published a verified mean of 0.

## Options

| Option | Result |
|---|---|
| Divide by the certified member count times a constant | Nothing to attack, but it is not the weighted mean unless the constant is the mean weight. Rejected. |
| Clamp the total weight to `1..=n * max_weight` | Ends the error, and leaves the factor of 10. A version 1 schema allows no more. There a total above the range gives no mean: clamping it still shrank the mean, and so a Flower model, a hundredfold. |
| A range proof for the weight | A new wire format and a third statement in the proof. Not needed. |
| Scale the weight to the floats' norm (chosen) | The existing proof bounds it to 4.21 times `max_weight`. That moves the mean by 0.42% with a `max_weight` of 600, but by up to 73% with 60,000. |

With the weight at `alpha` times the floats' norm, an upload's effect is proportional to `alpha + 1 / alpha`, so 1 is best.

Clamping the denominator seemed to need a lower bound on the honest weight, which nobody knows. It does not: projecting the quotient onto
the set of honest means gives the same bound for any positive denominator, and zeros meet it for the rest.

## Fitting the weight into 32-bit values

Without a `clip_norm`, 2,000,000 floats of 32 bits have a norm of 2^41.5.

| Option | Precision of a float | Upload |
|---|---|---|
| Version 1 | 32 bits | 13.99 MB |
| Spread the weight over as many values as there are floats | 32 bits | More than twice that. Not built. |
| One value, with a radius that keeps the old slot width | 19 bits | 13.99 MB. Not built. |
| Up to 1,024 values (chosen) | 26 bits | 17.53 MB |

One value was simpler, but its step is too coarse if weights are far below `max_weight`: at 1 of 60,000 a float would have 6 levels. With
the choice, `value_bits` trades bytes for precision: 24 bits and a `clip_norm` of 10 clips upload 13.99 MB. The task's own `value_bits` is always 32, since
with a norm bound it no longer affects the size.

## The default precision

With 32 bits as the default, 2,000,000 floats uploaded 17.53 MB, against a target of 14.0. No encoding is tighter on this wire format: a slot holds
`2.9 * max_clients * norm_bound` so that accepted uploads cannot wrap it, and a weight with less than the floats' norm loosens the bound in proportion.
So the size can only be bought with precision. The error below is a mean's standard deviation in clips, for `normal(0, 1e-4)` values; it was measured with 40 members
and divided by 5 for 1,000.

| `max_weight` | Weight | `clip_norm` | `value_bits` | Upload, MB | Error |
|---:|---:|---:|---:|---:|---:|
| 1,000 | 10 | None | 32 | 17.53 | 2.7e-8 |
| 1,000 | 1,000 | None | 19 (default) | 13.99 | 4.9e-8 |
| 1,000 | 10 | None | 19 (default) | 13.99 | 4.5e-6 |
| 1,000 | 1 | None | 19 (default) | 13.99 | 1.7e-5 |
| 1,000 | 10 | 10 | 26 (default) | 13.99 | 3.8e-8 |
| 60,000 | 600 | None | 24 (default) | 15.50 | 1.5e-7 |

A fixed default of 19 bits would cost small models precision for a few kB, and leave a weight of 1 in 60,000 four levels. So the default lowers the bits only above 14.0 MB,
and never below 8 at a weight of 1. The file stores the number, so the rule is not part of the format.

## Integers

Digits of 31 bits would dominate the norm and loosen the bound on the floats, so their width shrinks until they take a quarter of the radius. A small
range would then leave most of its last digit unused, and an upload could fill it with many times the range. So that digit is scaled too.

## What failed

1.45 times the radius can exceed the largest bound that a task of that dimension may have, by 2%, when the floats and the weight both fill their 32 bits. A
sweep over 192 schemas found it. No update can be longer than that limit, so the bound is capped at it.

26 bits are visible under Adam, which amplifies the smallest coordinates. After one round, the full next-word model's loss was 2e-6 from
its baseline. With a `clip_norm` of 10 the floats have their 32 bits, and three rounds matched it to six decimals.
At that schema's default of 26 bits, the loss stayed within 2.3e-5 of the baseline's over six rounds. The example asks for 32, since it compares the two.
