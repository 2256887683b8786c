# An audit through a cache failed just after its commitments had expired

**Found by.** A model-run test of the published commitments.

**Symptom.** An audit of round N with `--download-url` reported withheld commitments in the second after the outcome of round N + 20.

**Cause.** The cache keeps `outcome_pending` for a second, so the client found no evidence of the expiry.

**Fix.** The client asks every aggregator before it believes that this outcome is pending.

**Test.** `a_cached_pending_outcome_does_not_hide_the_expiry` in the client's tests.
