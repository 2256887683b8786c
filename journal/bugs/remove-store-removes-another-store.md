# An edit of `stores` renumbered the stores

**Found by.** Two model-run tests. The second named it store-list-edit-blocks-restore.

**How it showed.** After a ledger loss, the manual said to list the current stores. `remove-store store-2` then dropped store-3. With a
ledger snapshot, the same edit gave "configured twice".

**Cause.** A store's id was its index in the list.

**Fix.** A store keeps the id in its [binding](added-aggregator-ignores-s3.md), or that of its URL in the ledger. The index only numbers
a new store. A backup holds the changes, so the edit is needed only without one.

**Test.** `store_binding::stores_keep_their_ids_when_the_list_is_edited`.
The test fails without the fix.

**Cost.** None beyond the bindings.
