# After the loss of the ledger, the outdated original displaces a moved store (fixed later)

**Found by.** A model-run test of [the fix for moved stores](moved-store-and-original-are-both-ready.md).

**How it shows.** The stores are copied, and one aggregator's `stores` is not edited. The ledger is later lost, and restored with the correct config. The unedited node is then the only ready one, and answers `outcome_lost`. No file is lost.
Before that fix both nodes were ready, and the correct one served the results.

**Cause.** The new ledger records only the new location, so `has_moved` takes the original for a later move.

**Not tried.** Refusing a store at a new location if its binding names a replaced ledger.

**Test.** `reproductions/recovery/restore-lets-original-displace-moved-store.py`, an expected failure.

**Later.** The [cluster map](../cluster-map.md) ended this. The test is `test_an_aggregator_on_the_outdated_disks_of_moved_stores_is_unready`.
