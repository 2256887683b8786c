# A phone reported `CheckFailed` for a correct round

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** An old catalogue entry arrived between the download of an outcome and its check. The job reported that the round's spec was unknown, as a wrong result.

**Cause.** Any entry replaced the stored specs, and `UnknownSpec` for a stored outcome counted as a failed verification.

**Fix.** A search for a task drops no stored spec. A stored outcome with an unknown spec is requested again, which fetches the specs, and `UnknownSpec` is never a verdict.

**Cost.** None.

**Test.** `an_old_entry_between_a_download_and_its_check_is_no_verdict`.
