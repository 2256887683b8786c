# After an edit of `stores`, `restore` ignored the added and removed stores

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** `stores` had once been edited as documented. A later restore with the unchanged list left a dead store in the archive, and the added one out.

**Cause.** The list counted as the backup's only if each store's id was its index.

**Fix.** It counts if the backup knows every URL. `restore` also records each id that is not an index, so that nodes know a store that is down.

**Cost.** None.

**Test.** `reproductions/recovery/restore-ignores-store-changes-after-edit.py`.
