# A task that release 0.3 had migrated still got a second ratchet

**Found by.** A model-run test of [an earlier fix](repeated-migration-publishes-twice.md).

**Symptom.** After a restore of version 1 storage, this release's `migrate` wrote permits, and round 2 got a second sum.

**Cause.** That fix took a task as final only if its deployment file had this release's version.

**Fix.** A version 2 trust file suffices. The permits are written before it, so an interrupted call has them.

**Test.** `restored_ledger_of_a_task_that_an_earlier_release_migrated_permits_no_second_ratchet` failed before the fix.

**Cost.** A task that release 0.2.0 migrated but never started needs `onesum recover`.
