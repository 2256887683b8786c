# Second recovery undoes revocation

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** After two recoveries without a restore between them, an earlier `revoke --undo` cancels a later revocation.

**Cause.** The restored count and the set of changed devices are relative to the latest epoch, not to the backup's.

**Fix to try.** Record the epoch with each count, revocation and reinstatement.

**Test.** The expected failure in `reproductions/recovery/second-recovery-undoes-revocation.py`.
