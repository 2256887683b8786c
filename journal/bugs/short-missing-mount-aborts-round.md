# A mount that was missing between two checks caused the automatic abort

**Found by.** A model-run test of the fixes to stores and backups, on real processes.

**How it showed.** Stores ran for 3 s without their mounts, and took both copies of a checkpoint. The round was publicly aborted as `storage_lost`, although its checkpoint was under the mount points.

**Cause.** A store keeps its access between two checks of its binding, which are 20 s apart outside the archive. So no change of its disk was recorded.
The finalizer had the same gap: it read a checkpoint, and only afterwards inspected the stores, whose mounts could have returned in between.

**Fix.** A copy of a checkpoint counts only if the store lists its *disk marker* before and after the write. That is its copy of the ledger's latest disk change, or else its binding.
So an empty store takes checkpoints only once its change is recorded. Before an automatic abort, the finalizer reads the checkpoint again between two inspections.

**Cost.** Two small listings for each copy, so two more round trips to a store in each commit, except with a bucket. An emptied store takes no checkpoint until its next check: up to 2 s, or 20 s outside the archive.

**A failed attempt.** `repair` first had the same rule, and could not fill replaced stores while every aggregator was down. It now applies the rule only to a disk that it found unchanged.

**Rejected.** Checking the binding only with the reply that a checkpoint is absent: in the reported case the right disk gives that reply.
A store server that refuses checkpoints without a binding: a mount point keeps the binding of an earlier missing mount, and directories have no server.

**Tests.** `no_checkpoint_counts_on_a_disk_that_the_ledger_has_not_recorded` and `a_round_is_not_aborted_if_the_mounts_return_after_a_read_of_its_checkpoint` in the aggregator's `tests/store_faults.rs`. Both failed without the fix.
They replace the expected failure, which needed receipts from the mount points. So does the finder's script; without that requirement, it publishes the round.
