# A second migration permitted a second ratchet

**Found by.** A model-run test of upgrades.

**Symptom.** A task that was migrated from 0.1.0 lost all data. After a restore of storage from before the upgrade and another `migrate`, round 2 got a second sum.

**Cause.** Any version 1 ledger counted as an unfinished migration, which writes permits.

**Fix.** Once an earlier call has written [the trust file](migration-after-0-3-publishes-twice.md), the task is final unless the ledger has gone past its start. A later call converts the ledger, and writes no permit. Refusing it outright would have blocked a call that was interrupted before its last write.

**Test.** `second_migration_of_a_restored_ledger_permits_no_second_ratchet` failed before the fix.

**Cost.** Such a task halts until `onesum recover`.
