# `restore` returned the archive to an added store that had been removed

**Found by.** A model-run test of a restore after two moves of a single store.

**Symptom.** The task stayed down at the removed store's URL, although `stores` listed the current one.

**Cause.** The backup's record added that store, and no edit of `stores` drops an added one. The replicas' marks knew of the removal, but served only to refuse a store that answers.

**Fix.** `restore` removes each unlisted added store that the marks name, if the archive keeps enough stores. It does not apply their other removals: those ids can be indexes in another list.

**Test.** `reproductions/recovery/restore-revives-removed-added-store.py`, which fails with the programs of 650c5a4.
