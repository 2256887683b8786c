# A backup gave a drill the live task's added stores

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** A drill with its own stores used two live ones, and `--take-over-stores` then destroyed the live round.

**Cause.** The fix of [remove-store-removes-another-store](remove-store-removes-another-store.md) applied the backup's changes to any
list.

**Fix.** The manifest has each store's locations, and its changes apply only to the same list. `--take-over-stores` binds only a store that
the config lists.

**Test.** `reproductions/recovery/drill-reaches-added-store.py`.

**Cost.** With another list, `restore` says that it ignores the changes, and the list must have the current stores.
