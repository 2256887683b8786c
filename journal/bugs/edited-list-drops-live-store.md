# An empty store in an edited list got a removed id

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** The ledger and one disk were lost, and `stores` was edited. `restore` failed for lack of stores.

**Cause.** A store without a binding got its index, which the backup had removed.

**Fix.** It gets the id that the [manifest](drill-reaches-added-store.md) has for its URL.

**Test.** `reproductions/recovery/edited-list-drops-live-store.py`.

**Cost.** None.
