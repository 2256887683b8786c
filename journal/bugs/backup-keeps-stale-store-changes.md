# A backup's stale store changes stopped a healthy task

**Found by.** A model-run test of chained operator's procedures, on real processes.

**How it showed.** An added store was removed after a backup. The ledger was lost, and restored without that backup. `backup` updated the directory, and its `restore` left every aggregator unready on the removed store.
A backup that was not updated did the same.

**Cause.** `backup` merged every store change of the previous manifest into the new one. And the adoption of the ledger replaced the replicas' marks, the only record of the removal.

**Fix.** `backup` keeps only those earlier changes that agree with the stores in use. Before the adoption, `restore` copies the marks' removed ids into the ledger, except those in use and those that are an index of `stores`.

**Cost.** A `backup` of a ledger that lost only a store change, while no replica answers, drops that change from the backup. The marks still stop that ledger.

**Test.** `store_binding::an_updated_backup_drops_the_store_changes_that_a_restore_has_undone`, and `reproductions/recovery/old-backup-revives-removed-store.py`.
