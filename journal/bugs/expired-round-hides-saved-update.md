# A saved update got the verdict of an unsaved one after its round expired

**Found by.** A model-run test of the clients.

**Symptom.** A rerun that named its expired round raised `UpdateReused` without a receipt, as for an update that was never saved.

**Cause.** `result_expired` and `outcome_lost` were read as "no receipt".

**Fix.** A rerun that names the round gets that refusal. Without a named round the answer stays `UpdateReused`, which is true.

**Cost.** None.

**Test.** `a_rerun_for_an_expired_round_does_not_report_the_update_as_unsaved` in the client's `repeats.rs`.
