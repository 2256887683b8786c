# A failed removal of the only store blocked every later one

**Found by.** A model-run test of `remove-store` with a lost store.

**Symptom.** After a take-over had replaced that store, `remove-store store-1` asked for the removal of store-0, which was unknown.

**Cause.** The ledger kept its drain.

**Fix.** The drain of a store that the deployment no longer has does not block another.

**Test.** `reproductions/recovery/lost-only-store-blocks-removals.py`, which fails with the programs of 650c5a4.
