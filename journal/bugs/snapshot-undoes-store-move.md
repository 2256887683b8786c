# A snapshot undid `add-store` and `remove-store`

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** After the restore of an older etcd snapshot, the task ran on a removed store, and called a published round lost. A later `restore` repeated the removal without a copy.

**Cause.** The replicas' mark did not cover the changes of the stores.

**Fix.** It holds their number, and the last 64 removed ids. A ledger with fewer stays unready until `restore`, which refuses a removed store that still answers unless it is taken over.

**Cost.** Such a snapshot needs `restore`. A recovery does not keep this evidence, so it needs the documented `restore` before it.

**Test.** `store_binding::a_snapshot_does_not_return_the_task_to_a_removed_store`.
