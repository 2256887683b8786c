# The Flower strategy reordered tensors

**Found by.** A model-run test of training.

**Symptom.** With a schema that lists `key, query, value` and a model in the order `query, key, value`, FedAvgM returned 1.625, 1.625, 3.125 instead
of 1.125, 2.125, 3.125.

**Cause.** `decode` returns the schema's order, and `OnesumStrategy` passed that on. Flower's optimizers pair the old and the new model by position.

**Fix.** `order_tensors` puts the mean in the order of the arrays that `configure_train` received. `OnesumWorkflow` already ordered by index. The
order is not taken from the train message, since a strategy may send several records.

**Test.** `test_the_strategy_gets_the_mean_in_the_order_of_its_model` gave the wrong values above before the fix.

**Cost.** None.
