# Flower's legacy FedAdam moves weights that no node changed (open)

**Found by.** A model's reading of the adapter, after the same bug in [the trainer](default-precision-moves-untouched-weights.md).

**How it showed.** Flower's strategies got one round in which no node changed a weight. The table has the mean movement, as a share of the step for a change of 0.1. For onesum, the mean had a normal error of 3e-6, as with 2,000,000 floats.

| Strategy in `flwr.server.strategy` | Weights | 1,000 plain replies | onesum's mean |
|---|---|--:|--:|
| `FedAdam`, default `tau` of 1e-9 | Random `float32` | 52% to 87% | 99% |
| The same | Zero | 0 | 99% |
| `FedAdagrad`, default `tau` of 1e-9 | Random `float32` | 82% to 97% | 100% |
| `FedAdam` or `FedYogi`, `tau` of 1e-3 | Either | 0.00% | 0.03% |

The ranges are for unequal and equal weights of the replies. Each adaptive optimizer in `flwr.serverapp.strategy` has a default `tau` of 1e-3.

**Cause.** The optimizer divides the mean's rounding error by its own size plus `tau`. Without onesum, the `float32` error of Flower's own average does nearly the same, except to weights of zero.

**Fix.** None, and the trainer's rule was not ported. It withholds small changes and applies them later, so the strategy would no longer get the verified mean. With a `tau` of 1e-3 that would delay changes and gain nothing.
It would also [not keep every weight](../rounding-error-under-adam.md#what-no-rule-can-do). The guide names the `tau`.

**Test.** `test_fedadam_keeps_the_rows_that_no_node_has_changed` is expected to fail.
