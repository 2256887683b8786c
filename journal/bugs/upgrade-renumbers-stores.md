# An upgrade from 0.3.0 renumbered healthy stores

**Found by** a model-run test of [the fix for a displaced archive](empty-store-displaces-archive.md), which had caused it.

**How it showed.** Under 0.3.0, an added store's URL replaced that of the removed store-0 in `stores`. After `migrate`, the later entries had new ids. With further added stores, the archive became three empty ones, and round 1 answered `outcome_lost`.

**Cause.** An unbound store got an id above those of all earlier entries. The stores of 0.3.0 are all unbound.

**Fix.** An entry that the ledger knows as added does not count for that rule, [unless](snapshot-lets-empty-store-displace-archive.md) another store has the id of the index.

**Cost.** None.

**Test.** `an_added_store_at_a_removed_index_renumbers_no_later_entry`.
