# A simulated submission ends with `outcome_lost` (open)

**Found by.** Seed 866 of the deterministic simulation, at 1095e14. It passed at 8edf81a.

**Symptom.** A device fails to submit to round 3, because "the sum or member list of round 3 was lost with the stores".

**Cause.** Unknown. One of the commits between those two may have caused it, or only changed the schedule. It is not known whether the run's faults had really destroyed that list.

**Test.** `make test-seeds` runs that seed as an expected failure.
