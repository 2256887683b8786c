# `onesum verify` rejected the bundles of a migrated and reshaped task

**Found by.** A model-run test of the clients.

**How it showed.** After a migration from 0.4.0 and a reshape of `default`, `onesum verify` said of an honest bundle that its spec is none of the task's known versions.

**Cause.** The trust file's task has version 2 until the migration's link is applied, and such a task ignored every later spec. The bundle's spec is looked up before its chain is applied.

**Fix.** `Task::with_versions` applies each spec also to a version 2 task, since a reshape can only follow the migration. Rounds of that version are still verified with the original spec.

**Cost.** None.

**Test.** `a_trust_file_from_before_the_migration_follows_a_reshape`.
