# `join_round` of the Python manual never joined a round after a restore

**Found by.** A model-run test of the samples. It repeats [a mistake of the other sample](join-round-excludes-restored-device.md).

**Symptom and cause.** Each new update raised `StaleUpdateError`, since the function passed no training token.

**Fix.** It takes one.

**Test.** `test_the_manual_s_device_joins_a_round_after_a_restore`.
