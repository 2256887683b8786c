# A moved directory stopped every aggregator

**Found by.** A model-run test of the fixes to stores and backups, on real processes.

**How it showed.** With etcd and directories, store-0 was removed, and `stores` listed the current ones. After the first was renamed, no aggregator was ready, and `restore --take-over-stores` failed.

**Cause.** An unknown path got its index as its id. That id was removed, so its binding was never read.

**Fix.** An unknown entry counts as the removed store only if the others reach the ledger's count of stores. Otherwise it gets an unused id, and then the one in its binding.

An empty store with an unused id was bound without an operator, so one wrong entry in a reordered list gave a node its own store. This fix would have widened that.
Such a store is now refused if the ledger has all its stores without it.

**Cost.** One more read of the ledger when a process connects.

**Rejected.** Reading the binding of each removed entry: every command would wait for a retired host, and a late mount would still be dropped.
Never giving a directory a removed id: a node may reach the removed one, since emptied, under a path that the ledger lacks.

**Tests.** `reproductions/recovery/moved-directory-gets-removed-id.py`, which failed before, and `an_empty_store_in_a_reordered_list_replaces_no_recorded_one` in the aggregator's `tests/store_faults.rs`.
