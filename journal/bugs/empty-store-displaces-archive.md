# An empty store became the archive, and every result was called lost

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** store-2 was the whole archive. The ledger and the disk of store-3 were lost, and `stores` listed both. After `restore`, a published round answered `outcome_lost`.

**Cause.** The empty store got its index, 1, and the archive is the lowest ids.

**Fix.** An unknown store gets a higher id than each known one that is listed before it. It costs nothing, and needs a list in the order of the ids.

**Rejected.** An id above every known one. In a task of a release before 0.4.0 that lists an added store last, the unbound first stores would leave the archive.

**Test.** `an_unknown_store_displaces_no_earlier_entry_from_the_archive` in `store_set.rs`.
