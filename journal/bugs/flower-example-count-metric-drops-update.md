# A metric named `num_examples` failed every Flower node

**Found by.** A model-run test of Flower.

**Symptom.** A `NumPyClient` that returned `(parameters, 10, {"num_examples": 10})` never became a member.

**Cause.** The mod searched every record for the weight, and refused to find two.

**Fix.** The metric is removed first, so the weight comes from its own record, and neither value reaches the server.

**Test.** `test_a_legacy_metric_may_have_the_name_of_the_weight` failed before the fix.

**Cost.** None.
