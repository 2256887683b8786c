# A renamed tensor made `clip_norm` scale the whole model

**Found by.** A reading of the code suspected it, and a model-run test of Flower showed it.

**Symptom.** The server sent named tensors, and the nodes and the schema used indexes. The model [2, 3] became [0.14, 0.21].

**Cause.** A tensor that the train message lacked had no baseline, so its value was clipped as if it were a change.

**Fix.** `read_baseline` requires every float tensor of the schema. The server calls it before it sends a message, and each node before it trains.

**Test.** `test_a_model_whose_names_differ_from_the_schema_has_no_baseline` failed before the fix.

**Cost.** None.
