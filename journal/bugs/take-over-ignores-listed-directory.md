# A take-over still ignored a listed directory

**Found by.** A model-run test of [the fix for the ignored bucket](take-over-ignores-listed-store.md).

**Cause.** That fix compared no directory with a recorded one, since paths differ between nodes. So a new directory still took a removed id.

**Fix.** If the ledger knows none of the listed stores, no directory takes a removed id either. A node that only has its own paths then learns the ids from the bindings.

**Test.** `reproductions/recovery/take-over-ignores-listed-directory.py`, which failed before.
