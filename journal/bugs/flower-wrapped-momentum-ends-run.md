# An aborted first round ended a run whose strategy wraps the legacy `FedAvgM`

**Found by** a model-run test of the fix for a plain `FedAvgM`, which checked only the outer strategy's type.

[That entry](flower-momentum-ends-run-after-abort.md) has the fix and the test, which now also runs with a wrapper.
