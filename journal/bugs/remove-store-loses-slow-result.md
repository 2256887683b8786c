# `remove-store` lost a result whose write was slow

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** The only store's renames took 8 s. A result's write began before its removal and ended after the command's listing. The round was published, and its files were only on the removed store.

**Cause.** The command waited 5 s for writes in flight, and nothing fenced a later one.

**Fix.** A write to the archive ends with a read of `head/stores`, and fails if a removal has begun since its start. The caller repeats it. The check of a checkpoint after its append
waits for the removals that the append has seen, and does not count a draining store.

**Cost.** One ledger read for each result file, certificate and model.

**Test.** `no_write_counts_that_the_removal_of_a_store_may_have_missed` in the storage crate's `checkpoints.rs`.
