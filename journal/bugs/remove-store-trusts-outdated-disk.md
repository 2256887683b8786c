# `remove-store` dropped the only store while it ran on an earlier copy of its disk

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** A store's files were copied to a new disk, which was mounted over them. Two rounds later the store restarted without that mount. `remove-store` succeeded, and a published round answered `outcome_lost`.

**Cause.** The command refused an incomplete archive only after a change of the disk. The earlier copy has the binding, so it shows none. The automatic abort relied on the same record.

**Fix.** An archive of one store must be complete, unless the operator passes `--accept-lost-results`. In a larger one, the other stores have their own copies.
An absent checkpoint aborts a round after its duration only if the archive has the last outcome's member list, which an earlier copy lacks.

**Cost.** A task with one store that has ever lost a round needs the option for each removal.

**Limit.** A copy from after the last outcome looks exactly like a disk whose checkpoints were deleted, so that round is [still aborted](recent-disk-copy-aborts-round.md).

**Tests.** `replacement::the_only_store_is_not_removed_while_its_mount_is_missing`, and `a_round_is_not_aborted_while_the_stores_run_on_earlier_copies_of_their_disks` in the aggregator's `tests/store_faults.rs`.
