# A mean of lists came in the order 0, 1, 10, 11, 2

**Found by.** A model-run test of [an earlier fix](flower-tensor-order.md).

**Symptom and cause.** The server had named tensors, the nodes replied with lists, and the schema was sorted by name. The first fix kept the schema's order for names that the server's model lacks.

**Fix.** Such names are ordered as indexes.

**Test.** `test_a_mean_of_lists_is_in_the_order_of_its_indexes` failed before the fix.

**Cost.** None.
