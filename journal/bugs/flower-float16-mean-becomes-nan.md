# A float16 model became NaN under Flower

**Found by.** A model-run test of Flower.

**Symptom.** With a total weight of 100,000, the legacy FedAvgM returned NaN for every value.

**Cause.** Flower multiplies a reply by its weight in the reply's type, and the one reply has the weight of all members.

**Fix.** Both integrations give the strategy float16 as float32, and int32 as int64, and convert the result back.

**Test.** `test_the_total_weight_does_not_overflow_a_narrow_type` and `test_a_server_optimizer_does_not_compute_in_float16` failed before the fix. The
second passed at first with FedAdam's default `tau`; it takes one that float16 rounds to zero.

**Cost.** A copy of the narrow tensors.
