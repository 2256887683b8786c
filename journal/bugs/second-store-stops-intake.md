# `add-store` stopped the intake of a deployment with one store

**Found by.** A model-run test of storage, on real processes.

**How it showed.** Between the command and the new store's start, no device got a receipt.

**Cause.** With two stores, each checkpoint needed both.

**Fix.** If the archive is one store, a checkpoint there suffices once the second copy has failed or is slow. The task does not outlast that store anyway, and maintenance adds the copy later.

**Cost.** A commit waits up to 0.5 s for a silent second store, once every 5 s.

**Test.** `a_second_store_does_not_stop_an_archive_of_one` in the storage crate's `checkpoints.rs`.
The test fails without the fix.
