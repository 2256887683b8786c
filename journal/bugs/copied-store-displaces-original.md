# A copy of a store's files displaced the original

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** store-0's new disk was filled from store-1. It became store-1 for good, and the original was refused.

**Cause.** A node adopted a binding's id even at a location that the ledger had recorded under another.

**Fix.** Such a store is refused until it is emptied. Without a record, the store whose index is the id keeps it.

**Test.** `reproductions/recovery/copied-store-displaces-original.py`.

**Cost.** None.
