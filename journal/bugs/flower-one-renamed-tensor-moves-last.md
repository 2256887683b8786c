# One renamed tensor moved to the end of the mean

**Found by.** A model-run test of [an earlier fix](flower-tensor-order.md).

**Symptom and cause.** The server and the schema named one tensor differently. That fix put the shared names first, so FedAvgM mixed the layers.

**Fix.** No order can be known for such a model, so the server refuses it before any node trains.

**Test.** `test_a_model_whose_order_cannot_be_known_is_refused_before_training` failed before the fix.

**Cost.** An app whose server and schema use different names must align them, unless the nodes reply with lists.
