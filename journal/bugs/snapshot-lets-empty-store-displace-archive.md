# On an old snapshot, an empty store still displaced the archive

**Found by** a model-run test of [the fix for renumbered stores](upgrade-renumbers-stores.md), which had reopened this case.

**How it showed.** The snapshot knew the archive as the added store-2, but lacked later removals. An emptied store after it in `stores` became store-1, and round 1 answered `outcome_lost`.

**Cause.** Added entries no longer raised the id of an unknown store, even where its index was evidently not its id.

**Fix.** They do if a known store has the id of that index.

**Cost.** None.

**Test.** `an_unknown_store_at_a_taken_index_displaces_no_added_store`.
