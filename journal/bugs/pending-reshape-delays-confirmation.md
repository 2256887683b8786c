# After a reboot, results waited for a floor that was not in force

**Found by.** A model-run test of tasks.

**How it showed.** A reshape to a floor of 20,000 was pending. After a reboot, 1,100 uploads to a round with a floor of 1,000 did not end the wait.

**Cause.** The count of confirming devices was compared with the latest spec.

**Fix.** Both comparisons use the open round's spec. So does the status's `dimension`.

**Cost.** None.

**Test.** `test_each_round_has_its_own_spec_while_the_task_is_reshaped_and_retired`.
