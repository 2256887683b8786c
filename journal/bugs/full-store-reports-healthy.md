# A store without room for a result raised no alert

**Found by.** A model-run test of storage, on real processes.

**How it showed.** A store with 64 KiB free lacked a round's files. Its gauge stayed 1, and no failure was counted.

**Cause.** The probe writes 36 bytes, and a failed write of a copy was only logged.

**Fix.** Each probe that succeeds after a failed write counts a failure of the step `store`. Repair and checkpoints repeat such writes, so `OnesumStepFailing` fires.

**Cost.** None.

**Test.** `a_store_that_takes_only_the_test_write_counts_as_failing` in the aggregator's `tests/store_faults.rs`.
The test fails without the fix.

**Rejected.** Marking the store as down. Readiness would then wait for a large write, which only a ready node makes.
