# After a take-over, every `add-store` failed

**Found by.** A model-run test of [the fix for the ignored bucket](take-over-ignores-listed-store.md), which caused it.

**Cause.** A new store at a removed index got the lowest unused id, which is also the next one in the deployment file.

**Fix.** `add-store` skips the ids that the ledger has recorded for other listed stores. Ids from a high range would have let the next added store displace one of the archive.

The first version also skipped the id of a store that an outdated deployment file lacks, which an existing test refused. So it skips only if the ledger records an added or a removed store, or if that id is a directory's.
The second version required an addition, so the collision remained after a removal alone, and after a take-over with more directories than the deployment had stores.

**Test.** `reproductions/recovery/take-over-blocks-add-store.py`, which failed before.
