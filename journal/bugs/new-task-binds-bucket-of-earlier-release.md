# A new task bound the bucket of a running task of an earlier release

**Found by.** A model-run test of the side-by-side upgrade, on real processes.

**How it showed.** The new task signed 1,000 receipts, and the old task's maintenance deleted their checkpoints.

**Cause.** A release before 0.4.0 writes no binding, and any unbound store counted as new.

**Fix.** Before it binds an unrecorded store, a process reads the certificates of round 1 there. If there are some, and none has the votes of this task's replicas, the store is another task's.

**Cost.** One listing before a store's first binding.

**Limit.** It does not recognize [a store without that certificate](new-task-binds-store-without-certificate.md), such as one of a task in its first round. A listing of all certificates can exceed a check's timeout, which would block an upgrade.

**Test.** The end of `store_binding::a_second_task_is_refused_the_store_of_the_first`.
