# A read-only store brought every expired result back to the others

**Found by.** A model-run test that remounted one store read-only.

**Symptom.** The healthy stores held the expired results in 72 of 80 samples, which would double their disk use within a day.

**Cause.** Each pass deleted them, and then repaired all of `results/` from the store that still listed them.

**Fix.** A repair skips the results below the ledger's recorded boundary. The boundary that a node computes would not do: just after a restore it can be too high.

**Test.** `no_expired_result_is_repaired_from_a_store_that_cannot_delete`, which failed without the fix. The finder's script now gives 0 of 80.
