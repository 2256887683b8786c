# A snapshot still undid a store's move

**Found by.** A model-run test of chained operator's procedures, on real processes.

**How it showed.** An etcd snapshot from before `add-store` and `remove-store` was restored. The operator repeated both commands, or ran `restore` while the removed store was stopped.
The task became ready without the store that held a published round, which answered `outcome_lost`.

**Cause.** The replicas' mark was compared only by its number of changes, and both commands wrote to a ledger that had lost some. `restore` recognized a removed store only by its binding.

**Fix.** Both commands fail if a replica that answers shows that the ledger needs `restore`. A ledger must also have each removed id of a mark.
`restore` refuses a store that the ledger or the backup knows under a removed id, also if it is down or empty. While a removal is lost, it refuses a store that is down and has no known id.

**Cost.** After the loss of the ledger and of a removal, every store that no backup names must answer during `restore`. Each of the two commands waits up to 2 s for a silent replica.

**Not covered at first.** Both commands still worked [while no replica answered](repeated-removal-hides-lost-store.md).

**A new bug.** A model-run test found that the probe of `add-store` in a recovered drill moved the live replicas into its epoch. It now moves no replica whose mark names another ledger. That change has no test of its own.

**Rejected.** Refusing only a silent store whose index is a removed id. After an edit of `stores`, a removed store has another index.

**Test.** `store_binding::a_snapshot_does_not_return_the_task_to_a_removed_store`, `store_binding::stores_keep_their_ids_when_the_list_is_edited`, and `other_store_changes_do_not_hide_a_lost_removal` in `recovery/summary.rs`.
