# The manual's device raised for a late update

**Found by.** A model-run test of the clients.

**Symptom.** `join_round` of docs/training.md raised `RoundClosedError` instead of returning the time to the next check-in.

**Cause.** It caught only an outage during the check-in.

**Fix.** It catches refusals and outages during the whole round.

**Cost.** None.

**Test.** `test_the_manual_s_device_discards_a_late_update`. The script that first showed it passed.
