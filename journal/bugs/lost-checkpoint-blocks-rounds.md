# A checkpoint that every store had lost blocked all later rounds

**Found by.** A reading of [the journal](../restored-ledger.md).

**How it showed.** With the checkpoints deleted from all stores, the round got no outcome until `onesum abort`, and later rounds waited behind it.

**Cause.** The finalizer treated an absent checkpoint like an unreachable one.

**Fix.** It aborts the round as `storage_lost` once every store has answered, in each attempt for one round's duration, that it has no intact copy. A store that is down or refused still needs the operator.

**Cost.** At first, disks that were mounted later than that no longer saved the round. That was [a worse bug](missing-mount-displaces-directory.md), so a store that has come back with another disk needs the operator again.

**Test.** `a_round_whose_checkpoint_every_store_lacks_ends_without_an_operator` in the aggregator's `tests/store_faults.rs`.
