# A copy displaced an added store

**Found by.** A model-run test of an earlier fix, on real processes.

**How it showed.** After a ledger loss, store-0's new disk held a copy of store-3. It became store-3, and the intact store-3 disappeared without an error.

**Cause.** A configured store takes the id in its binding, and then replaces the added store of that id. That is right for a store that has moved, or is listed under a second URL.

**Fix.** If the added URL answers with that binding, a blob is written to the configured store and read from the added one. If it is absent there, the configured store keeps its index,
and is refused until it is emptied. One that took the id while the ledger lacked the added store gives it back.

**Cost.** One small blob, and up to 2 s at a start for an added URL that is listed under another and does not answer.

**Test.** `reproductions/recovery/copy-displaces-added-store.py`.

**Rejected.** Comparing the bindings: a copy has the same bytes.
