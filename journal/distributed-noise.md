# Noise on the device

## Problem

The exact sum of an embedding showed 2,474 words that only one phone had typed. Noise that a server adds is no remedy, since every
phone can read the sum. So each device must add a share, in at most 30 ms for 2,000,000 values, and the proved norm bound must hold it.

## Where the noise is added

| Option | For | Against |
|---|---|---|
| When the client prepares an upload | It knows the task's `min_member_count`, and hashes before noise by itself | `update.values` would be a plain array without noise, and submitting it would silently leak. A second copy of 8 MB. |
| **In `encode`** | No value without noise ever leaves the library | The schema must name `min_member_count`, and the update must carry its hash from before the noise |

The budget is in the device file, and is checked under the lock that records an attempt. An option of `submit` would have needed plumbing
in four clients, and a call that forgot it would have had no limit.

## Refusals that depend on the data

A review found three ways in which a device's requests depended on its training result.

| Fault | Fix |
|---|---|
| An epoch could keep the schema and lower `norm_bound` to the norm of the noise. A larger update was then refused more often, at no cost to the budget. | The update carries its bound, and any other is refused before the norm is checked. |
| For repeated tensors, `submit` asked for the earlier round's receipt, even if the app then sent zero instead. | With noise and a later round named, it makes no request. |
| A rerun with an invalid result had new noise and so a new hash. It ended in `ConflictingUpdate`, while a valid result got its receipt. | The attempt records that its tensors were zero. |

The refusal of repeated tensors itself remains, so the app must send zero. `submit` cannot do that for it: it holds only the noisy values.

## The sampler

| Option | Why not |
|---|---|
| The exact sampler of Canonne, Kamath and Steinke | Several rational Bernoulli trials for each sample, against a budget of 15 ns. Not built. |
| A floating-point Gaussian, rounded | No stated distance, and a sum of rounded Gaussians has no simple analysis |
| Skellam noise | Needs an exact Poisson sampler for a mean of 10^6, and has no zCDP |
| One table for the whole `sigma` | A table for each schema, of up to 2^31 entries |
| **A table for `sigma` 64, uniform low bits, and one rejection** | Needs a power of two for `sigma` |

The schema can give it that power of two, since the radius is free: it is `sigma * sqrt(n) / z`. One 64-bit word then decides about 99% of the
samples. The table's weights come from 128-bit fixed-point arithmetic, and a test compares them with decimal arithmetic.
A first plan had 64-bit weights. One phone's guarantee rests on 2^41 samples, and at epsilon 10 their distance would have added 2^-8 to delta.

`cargo bench -p onesum-tensors`, on a Zen 5 host with a load average of 66 on 32 cores: encoding 2,000,000 `float32` takes 5.4 ms without noise,
and 27.8 ms with it. That includes the check of the rounded norm, and the hash before noise.

## The weight and the metrics

Without noise the weight has the same radius as the floats, so that the proof limits it. With the same noise too, it would double the zCDP.
A smaller radius makes it cheap, but the norm bound is 52 radii at the documented settings, so one upload could then cancel thousands of weights.
So the scalars get 8 times the relative noise, which costs 1/64 each, and are scaled *up* until they take half of the noise's norm.

Dividing by the member count would need no weight. It would count each invalid result as a member, and allow no weights at all.

## Rounding

The bound `R + sqrt(d)` on the rounded norm always holds, but needs `R` of `256 * sqrt(d)` to cost under 1%, which is four more bits in every
value. Hoeffding's bound needs only `16 * sqrt(d)`. `encode` checks it, so that its failure is an invalid result and not a term in delta.

## Decoding

`decode` projects a mean onto the ball of `clip_norm`. With noise that would shrink every mean whose noise is comparable to the clip, as in any
small cohort. The ball now has room for the noise.
