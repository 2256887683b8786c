# A missing mount displaced the intact directory, and a recoverable round was aborted

**Found by.** A model-run test of the directory token and of the [automatic abort](lost-checkpoint-blocks-rounds.md), which together introduced it.

**How it showed.** A node with an empty mount point started 12 s before the others. They were refused, and a round with 1,000 receipts was aborted although its checkpoint was intact.

**Cause.** Two guesses. A node replaced the token if no other objected within 6 s, although the others can be down. And the finalizer took an empty store's answer as proof of a loss.
The second needs no token: store servers that boot without their mounts, or the directories of a SQLite task, gave the same abort. So did, without any wait, a later
checkpoint that was written but never committed, on a third store.

**Fix.** No node replaces a token; only `restore --take-over-stores` does. A ledger without a token gives none to a directory that has lost its binding.

Any other empty store is still used at once, but the ledger first records the open round as a *disk change*, and the store gets a copy of that record. A store that lacks the copy has changed its disk
again, so a mount that returns, or goes missing twice, is recorded too. A round is aborted without an operator only if every store has kept its disk since before the round opened.

**Cost.** With etcd, an emptied directory needs the command. A round that lost its checkpoints with two replaced disks needs `onesum abort` again: the software cannot tell those from missing mounts.
One new ledger record, which earlier builds ignore, and one more listing in each check of a store that has ever been replaced.

**Tests.** `a_round_is_not_aborted_while_its_checkpoints_are_on_unmounted_disks` in the aggregator's `tests/store_faults.rs`, and `store_binding::a_missing_mount_is_refused_until_it_is_taken_over`. Each fails without its part of the fix.
`a_ledger_without_a_token_gives_none_to_a_missing_mount` covers the first token.

A take-over does give an unmounted directory a new token, since it looks like an emptied one. In a run on real processes, the closed round then waited, and a second take-over with the mounts published it and served the earlier result.

**Rejected.** Keeping the previous token, so that the intact directory wins it back: the receipts that were signed meanwhile are then in the other directory, and neither can finalize the round.
A marker in the new store alone: the mount point keeps it, so the second missing mount goes unnoticed.
