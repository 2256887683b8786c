# Abandoning the rounds of a restored ledger replaced the task

**Found by.** A model-run test of upgrades.

**Symptom.** After a restore of a version 1 ledger, `migrate --abandon-unfinished-rounds` raised `first_round`. The replicas, devices and backups then belonged to another task.

**Cause.** That of [the repeated migration](repeated-migration-publishes-twice.md).

**Fix.** The same. The option now begins an epoch of the existing task.

**Test.** `abandoning_the_rounds_of_a_restored_ledger_keeps_the_task` failed before the fix.

**Cost.** None.
