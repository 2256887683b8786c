# `recover --backup` failed once a store had been removed

**Found by.** A model-run test of restores.

**How it showed.** Each attempt failed with "cannot label store-0".

**Cause.** The plan came from the deployment file, which `remove-store` does not change.

**Fix.** The plan omits each store that the backup's map has removed. A store that was removed after the backup is still planned, so take a backup after `remove-store`.

**Cost.** None.

**Test.** `test_a_rebuild_omits_a_removed_store`.
