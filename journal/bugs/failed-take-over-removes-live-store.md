# A failed take-over removed the live store for good

**Found by.** A model-run test of [the fix for the ignored bucket](take-over-ignores-listed-store.md), which caused it.

**Symptom.** `restore --take-over-stores` failed on a full new store. After `stores` was reverted, no aggregator started, and 1,000 receipts on the intact store got no result.

**Cause.** That fix recorded the removal of the added stores first, so that the copy would go to the new ones.

**Fix.** The command leaves them out only in its own process. It records the removal after the copy, the adoption, and a write to each store of the new archive.

**Cost.** A take-over that succeeds removes the added stores for good, as `remove-store` does.

**Test.** `reproductions/recovery/failed-take-over-removes-live-store.py`, which failed before.
