# What identifies an update that holds only metrics

## Problem

In an evaluation round, each device sends a change of zero, a weight and its metrics. The one-round rule identified such an update by its values. An accuracy on 20 examples
has 21 values, so a device soon repeated one under another model, was refused, and sent weight 0. The most likely values dropped out first. With 1,000 devices,
the sixth round had a total weight of 349, and an accuracy of 13.3% instead of 12.1%.

## What leaks

Two sums reveal a device that is in only one of them if *all other members* sent the same values to both. One device's chance repetition reveals nothing. The rule exists
for the case in which a server reports a failure to everyone, and every app sends its stored result again. That result was computed from one model.

The refusal itself leaked: the total weight told the server how many devices had repeated a value, and without the fallback the member list told it which.

## Options

| Option | Mean | A repeated result | Other cost |
|---|---|---|---|
| Keep the values as the identity | Biased | Refused | The refusal depends on the data |
| Exempt every zero change | Exact | Joins two rounds | |
| The model and the values | Biased if one model is evaluated on new data | Refused | The refusal still depends on the data in that case |
| **The model alone** | Exact over the devices that have not evaluated the model | Refused, also with other values | A second evaluation needs other settings |
| Add noise to a repeated value | Unbiased, but not exact | Hidden | A second kind of noise, without a guarantee |

The model alone was chosen, since no refusal then depends on a measurement. The same six rounds have a total weight of 1,000 each, and the exact mean.
An aborted round [frees](budget-refunds.md) its evaluations, or a trainer that repeats the model after an abort would get none.

A first draft put the model into the stored hash. An upgraded device would then not have recognized an evaluation of its last model, nor the stored values of a new one.
So an attempt has a flag, and its values still count under the same model.

## What remains

A server can publish one function under two digests, and subtract the two sums of a deterministic metric. The old rule stopped that for a zero change, but not for a metric
beside changing tensors, nor for a second model whose metric is a known function of the first's. No rule on values can stop it and leave the mean unbiased. It is the known issue of a value
that a device sends in two rounds, and noise ends it.
