# Unsafe defaults in the bindings

Each problem below was reproduced by a test before it was changed.

## Kotlin's byte order

`putInt(1)` on a new `ByteBuffer` was summed as 16,777,216.

| Option | Verdict |
|---|---|
| Convert by `order()` | Silently swaps correct programs: a buffer that was read from a file, or sliced, says big-endian and holds native bytes. |
| Typed arrays | A second 8 MB copy, no `float16` array, and the raw methods remain. |
| Checked extension functions over renamed methods | Callers need new imports, and the raw methods stay public. |
| **One check in the generated converter** | Chosen. It covers present and future methods. UniFFI has no hook, so the build script inserts the call, and fails if it cannot. |

## An update that changes during preparation

With one thread writing to the array, a round of 1,000 Python devices aborted. Hashing again after masking misses a value that
changes and changes back, and the race would still be undefined behaviour in Rust. A copy costs 8 MB at full size, and removed
the Python binding's `unsafe` pointer.

## Flower's privacy wrappers

No central arrangement can hold, because the exact mean is public before the server adds noise. That includes client-side fixed
clipping, which first looked safe.

| Arrangement | Rejected | Chosen |
|---|---|---|
| A wrapper inside | A list of allowed classes refuses every custom strategy. Following only `.strategy` misses custom wrappers. | Walk the strategy's references, except through functions, classes and modules, which reach every global. |
| A wrapper outside | Refusing `clipping_norm` in the mod misses server-side wrappers, and breaks apps with their own setting of that name. | `configure_train` works only within the strategy's own `start`. |
| `LocalDpMod` before `OnesumMod` | Leaving it: Flower reports an error, but only after the update was uploaded without noise. | Count Flower's mod frames on the stack. |

Arrays in other replies are refused always, not only after the first training. A flag in `context.state` lasts one run, and a
client can load its model from an earlier run.
