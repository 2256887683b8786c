# Flower's FedAdam failed on a list whose last tensor was frozen

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** With the model `[trained, frozen]` and the schema `{"0": trained}`, the run ended with `AggregationError` after its first sum.

**Cause.** For such a list the strategy got only the schema's tensors, so that it could add the others itself. Flower's optimizers do not, and pair the mean with the whole model that they hold.

**Fix.** A strategy gets the whole list if it is, or holds, one of Flower's optimizers with a model of that length.

**Cost.** None.

**Test.** `test_a_server_optimizer_trains_a_list_that_ends_with_a_frozen_float`, for both of Flower's APIs.
