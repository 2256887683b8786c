# An old announcement used up an update in Python

**Found by.** A model's reading of [the same fix for phones](kotlin-stale-open-round.md).

**Symptom and cause.** `prepare_upload` tied an update to an `OpenRound` whose deadline had passed, since that object had no age.

**Fix.** It raises `RoundClosedError`, and records nothing. Both bindings now measure the age with the client's `ReplyTime`.
An update that already has an attempt is exempt: that attempt may be saved, so the error would be a wrong answer.

**Cost.** A round that was extended must be fetched again. A round that closed early is not noticed.

**Test.** `test_an_expired_announcement_ties_no_new_update_to_its_round` failed before the fix, on a real cluster.
