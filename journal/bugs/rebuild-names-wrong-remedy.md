# A rebuild that lacked a revocation asked for the restore that it had just made

**Found by.** A model's reading of `recover --backup`, confirmed on real processes.

**Symptom.** Two replicas survived the loss of the ledger and the stores, and had recorded a revocation from after the backup. `recover --backup` completed the recovery, and then failed with "run `onesum restore` with the latest backup". No store had joined, and no message said to repeat the command.

**Cause.** The command passed on the general error of a ledger that lacks revocations.

**Fix.** It names both ways to finish: a repetition with a later backup, or `activate --accept-lost-revocations` and then a repetition.

**Test.** `test_a_rebuild_beside_replicas_that_mark_a_later_revocation_names_the_remedy` in `tests/system/test_rebuilds.py` follows each.
