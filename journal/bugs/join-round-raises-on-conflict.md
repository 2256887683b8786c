# Both `join_round` samples raised `ConflictingUpdateError`

**Found by.** A model's reading of the samples.

**Symptom and cause.** The device of docs/python.md trains again after a restart. It then failed, and never awaited the result of its saved update.
That of docs/training.md meets the error only beside a second process, since a check-in skips a round with an attempt.

**Fix.** The first continues with the error's receipt, and the second with its next check-in.

**Test.** `test_the_manual_s_device_awaits_its_earlier_update_after_a_restart` and `test_the_manual_s_device_continues_if_another_process_has_joined_its_round` failed before the fix.
