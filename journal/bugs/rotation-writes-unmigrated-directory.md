# `rotate-receipt-key` wrote to an unmigrated deployment

**Found by.** A model-run test of the upgrade procedures.

**Symptom and cause.** The manual says that a new command refuses an unmigrated `DIR` before it writes. This one lacked the check, and could replace the keys of a running earlier release.

**Fix.** Both of its steps have the check.

**Test.** `programs_refuse_an_unmigrated_deployment_before_they_write`.

**Cost.** Before a migration, the old program rotates the key.
