# Floats in coarse steps

## Problem

Format 3 proves a norm for each run, not for the update. A version 2 schema may put its whole norm into one run, so every run needs the whole bound. For 2,000,000 floats at
the old default precision, that gives an upload of 11.3 MB, and lets a hostile upload use the bound in each of about 70 runs. The target was 6.5 MB.

## Measurements

`benches/mean_error.rs` in `onesum-tensors` encodes 20 updates of norm `clip_norm`, and scales the error of their mean to 28,000 members. `max_clients` is 40,000, and `max_weight` is 1.
The errors are the same to 0.2% for dense updates, 100 values and one value, except in version 2 without noise, where zeros are exact.

| Schema | Upload bytes | Error of the mean, in `clip_norm` | Longest run, in bounds |
|---|--:|--:|--:|
| Version 2, 29 bits | 11,330,908 | 1.3e-8 | 0.975 |
| Version 3, level 2 | 6,079,172 | 1.2e-3 | 0.801 |
| Version 3, level 3 | 6,189,802 | 8.1e-4 | 0.806 |
| Version 3, level 12 | 6,719,050 | 2.0e-4 | 0.811 |
| Version 2, `noise_multiplier` 5 | 9,216,488 | 0.2988 | 0.174 |
| Version 3, `noise_multiplier` 5 | 6,058,268 | 0.3048 | 0.916 |

Choosing 28,000 members at random causes an error of up to 6e-3 by itself. With noise, the coarse steps add the predicted 2%: a variance of 1/6 beside one of 4.

## Decisions

**The encoding cannot depend on the layout.** The first design took the rotation's permutation and the weight's scale from the run length. But that depends on `max_clients`, which a schema does not know,
and `encode` has no task.

| Option | Verdict |
|---|---|
| Put `max_clients` in the schema | Every schema file and constructor changes, and a task could not be resized without a new digest |
| Multiply the scalars by a gain at submission, and divide after verification | A hostile upload need not be a multiple of the gain, so the verified sum would be rounded |
| **Give the scalars their own length and bound in the task,** and transpose the rotation's chunks, which spreads a value over any run length | Chosen. The proof already had a threshold for each run |

The separate bound also keeps a large weight from loosening the floats' bound.

**`value_bits` keeps its meaning,** and the level follows from it. A new field would have broken every program that builds `SchemaParameters`. The level stops at 2^28, so that a rotated value fits 32 bits with eight
deviations to spare. That costs three bits at `value_bits` 32. The rotation is in `f64`: `f32` would have limited every schema to 24 bits. It takes 26 ms for 2,000,000 floats.

**The default is coarse only where that is safe.** At level 2, a member of weight 1 under a `max_weight` of 1,000 sends almost only rounding errors: the mean of 1,000 such members would be off by six times `clip_norm`. So the default level is at least
`max_weight / 4`, and reaches 6.5 MB only up to a `max_weight` of about 8. Without a `clip_norm`, nothing says how far typical floats are below their clip, so the default stays at 19 bits, with 10.9 MB.

**Version 2 stays for new tasks,** since its files are documented, and is the encoding of schemas that hold no floats or more than 8,192 digits.

## A wrong guess

The width of the integers' digits was first chosen before the weight's radius was rounded up to `max_weight`. With a `max_weight` of 60,000 the digits then filled under 1% of their bound, and one hostile upload among 1,000
moved an integer mean from 3 to 5. `an_accepted_upload_moves_the_mean_by_at_most_its_share` found it.
