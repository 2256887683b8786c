# Emptied stores in an edited list were renumbered

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** After the loss of the ledger and every disk, `remove-store store-2` dropped store-3.

**Cause.** The ids were only in the lost bindings and records.

**Fix.** Each store gets the id that the [manifest](drill-reaches-added-store.md) has for its URL. `remove-store` prints the URL that it
dropped.

**Test.** `reproductions/recovery/emptied-stores-are-renumbered.py`.

**Cost.** An empty store that no backup knows still gets its index, or the next unused id.
