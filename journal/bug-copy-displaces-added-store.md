# Copy displaces added store

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** After a ledger loss, a store that holds a copy of an added store silently takes its place.

**Cause.** A configured store that claims an id replaces the added store of that id.

**Fix to try.** Refuse it while the added store's URL answers with the same binding.

**Test.** The expected failure in `reproductions/recovery/copy-displaces-added-store.py`.
