# `recover --backup` failed once a store had been removed

**Found by.** A model-run test of restores.

**How it showed.** Each attempt failed with "cannot label store-0".

**Cause.** The plan came from the deployment file, which `remove-store` does not change.

**Fix.** The plan omits each store that the backup's map has removed. A store that was removed after the backup needs [`--without-store`](rebuild-formats-store-removed-later.md).

**Cost.** None.

**Test.** `test_a_rebuild_omits_a_removed_store`.
