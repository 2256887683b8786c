# An aborted first round ended a run with the legacy `FedAvgM`

**Found by.** A model-run test on a real SuperLink.

**Symptom and cause.** Round 2 was published, and the run ended with an `AssertionError`. Flower creates the momentum only in round 1.

**Fix.** `OnesumWorkflow` starts a missing momentum at zero, which gives the step of a first round. Passing the count of means as `server_round` would have renamed a subclass's checkpoints.
The first version missed a `FedAvgM` inside a wrapper, as a model-run test showed.

**Cost.** None.

**Test.** `test_server_momentum_starts_with_the_first_mean_after_an_abort` failed before the fix.
