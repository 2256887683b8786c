# `replace-replica` could not be repeated after a recovery

**Found by.** A model-run test of the replicas under faults.

**How it showed.** A halt interrupted the replacement. After the recovery, its repetition waited for an hour.

**Cause.** The repetition kept the new replica's directory, whose record named the epoch before the recovery.

**Fix.** A repetition records the authority's last recovery in that directory, or adds its request to the update of a host that already has the directory.

**Cost.** None.

**Test.** `test_a_replacement_is_repeated_after_a_recovery`.
