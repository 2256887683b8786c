# A simulated submission ended with `outcome_lost`

**Found by.** Seed 866 of the deterministic simulation, at 1095e14. It passed at 8edf81a.

**Symptom.** A device failed to submit to round 3, because "the sum or member list of round 3 was lost with the stores".

**Cause.** The checker was wrong. The seed publishes round 3, loses the reply to the device's upload, and then rolls the ledger and every store back. So the list was really gone, and the answer was true.
The simulation still expected the endless retries from before [that answer](lost-result-stays-retryable.md) existed, and made such a phone drop out after 30 s.

**Wrong guess.** It was taken for a possible regression, and CI required the seed to fail for a while.

**Fix.** The dropout is deleted, so that a phone without an answer now fails its seed. `outcome_lost` counts as an answer only for a round that a rollback of all stores has reached.

**Test.** `make test-seeds` runs 0..1200 again.
