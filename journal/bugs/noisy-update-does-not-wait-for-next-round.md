# With noise, a new update did not wait for the next round

**Found by.** A model-run test of [the fix for repeated tensors](noise-repeat-leaks.md).

**Symptom.** In the last second of a round with an attempt of the device, new tensors got `ConflictingUpdate`. If that attempt was not saved, they were prepared without time, and used up.

**Cause.** Such a round was taken at once, since the call may be a rerun.

**Fix.** It is skipped if it has neither a receipt nor time left. With a receipt the call still fails, and the update stays usable: waiting only for new tensors would reveal them as new. The script that first showed it tests that case, and so still fails.

**Cost.** One lookup.

**Test.** `with_noise_an_unsaved_attempt_does_not_put_an_update_into_a_round_without_time`.
