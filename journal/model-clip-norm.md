# A clip norm for each model, 16-bit models, and metrics alone

## Problem

Adaptive clipping needed the trainer to put the real norm into the settings, every device to divide by it, and the trainer to multiply again. One device or analyst that
forgot this got a wrongly scaled value and no error. A float32 download was a third of the estimated bill. A schema of only metrics was refused.

## Where the clip norm goes

Phones and Python devices may pass only the model's digest to `encode`, and `onesum result --mean` has only the outcome. None of these options was measured; they differ in what can go wrong.

| Option | Why not |
|---|---|
| A field of the model assignment | Members do not sign it, so a server could give one device a huge norm or a tiny one |
| Hashed into the digest, and an argument of `encode` and `decode` | An encoder or a decoder that omits the argument scales wrongly, without an error |
| A reserved tensor | Every loader of the model sees a tensor that it does not know |
| A field of the outcome | The replicas would have to learn it, and the encoder still needs it |
| **A line of the settings, and the last six bytes of the digest** | Chosen. No call changes its arguments, and the certified outcome states the norm. |

The cost is that such a digest has 208 bits of hash, so a collision takes 2^104 steps instead of 2^128. One ordinary digest in 2^33 ends like a clip norm. Its round is then clipped to an arbitrary norm,
on both sides alike, and leaks nothing: the noise scales with the norm.

The norm scales each element's clip too. The encoding is then exactly that of a rescaled update, so no bound on the integers needed a new proof. With fixed clips, a small norm lets one element overflow an unrotated layout.

The update rule uses (2 + x) / (2 - x) for the exponential function, since `exp` is not correctly rounded and a lineage must replay bit for bit. At the default learning rate, x is at most 0.2 without noise, and the two differ by under 0.1%.

## 16 bits

Widening on the device and hashing the float32 tensors would need a second file format, and an equal conversion in every binding. The file already had 16-bit types, so the published model is simply
another model file. The lineage keeps the exact weights, and derives the published file at each step, so steps below the 16-bit precision still accumulate.

## Metrics alone

No signed format had to change: such a task is one of integers with a norm bound. Beside tensors, a metric has 8 times their relative noise. Alone, the weight and k metrics
share the whole cost, so each has sqrt(k + 1) times: with two metrics that is 4.6 times less noise than a dummy tensor gave, for slightly less privacy cost.
