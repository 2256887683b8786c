# After a recovery with one store down, the trainer never started the new epoch

**Found by.** A model-run test of the clients.

**Symptom.** Every aggregator was ready, but the first round got no model until the store returned.

**Cause.** `round_in_gap` rightly needs an answer from every store, and that verdict was the only way forward for a trainer.

**Fix.** The sample goes on if the assignment shows a gap and the result is unavailable. Flower does so if the service has finished a later round. The aggregator's error names the store as the cause.

The first version kept the sample's long wait, which retries for five minutes, and the script still failed. The sample now polls each second.

**Cost.** A mean in the gap is skipped if only the absent store has its certificate. A follower and `audit` still wait, since they give a verdict.

**Test.** `test_the_trainer_passes_an_unavailable_result_only_in_a_gap` and, for Flower, `test_the_server_goes_on_without_a_result_that_is_lost_or_in_a_gap`, both with a mock client. The script that first showed it passed on real processes.
