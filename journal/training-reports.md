# Standard errors, learning curves and the privacy of a run

## Problem

A team could train, and could not tell whether a metric's change was real, see its curve, or state the epsilon that its run had cost.

## Standard errors

| Option | Result |
|---|---|
| The noise's deviation alone | It is 0 without noise, where the sampling of 1,000 devices is the whole error. |
| A square for every metric, in the encoding | It changes the format and every schema's digest, and doubles the metrics' privacy cost. |
| The bound `clip^2 - mean^2` on the variance | It needs nothing. For a loss of 2 with a deviation of 0.58 and a clip of 4, it is six times too large. |
| **That bound, unless the schema has `NAME_squared`** | The team pays for the square only where it wants it. `encode` fills it in, as it does `is_clipped`. |

The sum has no squared weights, so `max_weight * W` stands for them. That is exact for equal weights, which noise needs anyway.

## Curves

| Option | Result |
|---|---|
| Write TensorBoard's record format ourselves | Protocol buffers and a masked checksum, for which the package `tensorboard` has one call. **It is an optional dependency.** |
| The trainer sends its metrics to the service | A new signed message and ledger record. |
| The metrics in `/v1/status` | That route has no key, so anyone who reaches an aggregator would read a part of each sum. |
| **A route under the task's URL key, which decodes the sum on demand** | Nothing is stored, and an unwatched task costs nothing. The page takes the key from its fragment. |

Every phone has that key, so a node decodes one round at a time and keeps 512 results of each task.

## Privacy

The service keeps member lists for a day, and a run of 2,000 rounds takes four. So the trainer stores them, and only if the schema has noise.
A list that is missing counts against every device, which keeps the figure an upper bound. An aborted round counts if the replicas had released it.
