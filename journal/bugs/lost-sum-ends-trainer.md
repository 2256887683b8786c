# A trainer could not pass a round whose sum was lost

**Found by.** A model-run test of the clients.

**Symptom.** After a restore of the stores, each start of the trainer of docs/python.md ended with `outcome_lost`.

**Cause.** Python had no class for that code, and no trainer handled a result that is gone.

**Fix.** It raises `ResultExpiredError`, as on phones. The sample, the example and Flower go on with the model unchanged, and say so.

**Cost.** A mean that a later restore would return is skipped.

**Test.** `test_the_trainer_passes_a_round_whose_files_are_lost` and `test_the_server_goes_on_without_a_result_that_is_lost_or_in_a_gap` failed before the fix. The script that first showed it passed. The change of the example has no test.
