# A change can stay refused although all its rounds were aborted (open)

**Found by.** A model-run test of [the fix for a freed change](freed-change-reaches-two-sums.md), which caused it.

**Symptom.** A device sent an encoded change into round 1 and its plain values into round 2, and both were aborted. It skipped round 3. The same change with another weight then got `UpdateReused` in every round. Nothing leaks.

**Cause.** `check_reuse` follows the links between attempts, but `find_rerun_attempt` does not, so the client never fetches the outcome of round 2.

**Workaround.** Check round 2 with the device, or train again.

**Not tried.** Following the links in `find_rerun_attempt` too.

**Test.** `test_a_change_is_accepted_with_another_weight_after_its_rounds_were_aborted` in tests/system/test_repeated_changes.py, an expected failure.
