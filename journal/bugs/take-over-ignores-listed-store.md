# A take-over ignored the listed bucket, and a published round was lost

**Found by.** A model-run test that chained two documented procedures.

**Symptom.** store-0 had once been replaced. After `restore --take-over-stores` to a bucket, the task ran on the added store alone. Retiring the store servers then lost a published round.

**Cause.** A store without a recorded location got its index as its id, and id 0 was removed. And no edit of `stores` could drop an added store.

**Fix.** An unknown store takes a removed id only if nothing shows that it is another store. It is another if that id has a recorded location, or if the ledger knows none of the listed stores.
A take-over that lists only new stores, all of which answer, removes the added ones [as its last step](failed-take-over-removes-live-store.md) before the bindings.

Two plans were dropped. Never taking a removed id would break the configs of earlier releases, which recorded no location. Giving the new stores new ids would leave a node with the old list ready.

**What remains.** Beside known entries that [reach the ledger's count](moved-directory-gets-removed-id.md), an additional directory at a removed index still counts as the removed store. So does a URL, if a release before 0.4.0 removed that store.
Nothing distinguishes it from the removed store, emptied and under a path that the ledger lacks. `reproductions/recovery/take-over-ignores-additional-directory.py` is the expected failure.

**Test.** `reproductions/recovery/take-over-ignores-listed-store.py`, which fails with the programs of 650c5a4.
