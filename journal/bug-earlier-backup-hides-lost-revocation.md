# Earlier backup hides lost revocation

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** A backup from before a recovery can hide the loss of a later revocation.

**Cause.** `restore` raises the count of commands to the backup's before it compares it with the replicas' mark, although they count different
commands.

**Fix to try.** Make counts of different epochs incomparable, for example by starting each at a multiple of 2^32.

**Test.** The expected failure in `reproductions/recovery/earlier-backup-hides-lost-revocation.py`.
