# `recover --backup` had no way past a store that the backup did not show as removed

**Found by.** A model-run test of this release's fixes.

**How it showed.** The command failed with "cannot label store-3" if that store was removed after the backup, or had the highest id and was removed before an earlier rebuild.

**Cause.** The plan comes from the deployment file, which `remove-store` does not change. In both cases the backup's map does not show the removal.

**Fix.** The plan omits the stores of `--without-store`, and the failure names that option. The command cannot tell such a store from one that has yet to start, so the operator must name it.

**Cost.** None.

**Test.** `test_a_rebuild_omits_a_store_that_is_declared_lost`.
