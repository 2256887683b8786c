# After a restore, the backup's last rounds failed every audit

**Found by.** A model-run test of the published commitments.

**Symptom.** Every store was lost over 20 rounds after the last backup. After the restore, `onesum audit` and `onesum result` reported withheld commitments for the backup's last 20 rounds, and no later round changed that.

**Cause.** The client accepted only the certificate of round N + 20 as evidence that the commitments of round N had expired. That certificate was lost with the stores.

**Fix.** The certificate of any later round is evidence too. After `outcome_lost`, the client finds one with an exponential search of at most 48 rounds. The open round's `last_outcome` would take one request, but an ended task has no open round.
The independent verifier reads only bundles, so it has no such rule.

**Test.** `a_certificate_after_lost_outcomes_proves_the_expiry` in the client's tests.
