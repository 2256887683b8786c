# Seed 1085: hopeless repairs were repeated at their full size

**Found by.** The deterministic simulation, after other changes had shifted its timing.

**How it showed.** All six replicas had lost their state, so two rounds could never be repaired. The finalizer's attempts took about 20 s of CPU time for each simulated second, and the seed exceeded its limit of 120 s.

**Cause.** After a failed repair, the next request has one batch instead of 256 members. But the failure was recorded only when a repair ended, and the finalizer drops the remaining repairs once a quorum is impossible. The record was also one for all rounds, so a success in another round cleared it. Both were read from the code; the trace showed only the large requests.

**Fix.** Each round has its own record, which is set before the repair and cleared by its success.

**Cost.** After an abandoned repair that would have succeeded, one request is short.

**Test.** Seed 1085.
