# A store that moved with its files stopped every aggregator

**Found by.** A model-run test that chained two documented procedures.

**Symptom.** With `stores` edited after a removal, a new URL at index 0 gave "the archive needs 3 stores".

**Cause and fix.** Those of [the ignored bucket](take-over-ignores-listed-store.md). The store now gets an unused id, and then the one in its binding.

**Test.** `reproductions/recovery/moved-store-gets-removed-id.py`, which fails with the programs of 650c5a4.
