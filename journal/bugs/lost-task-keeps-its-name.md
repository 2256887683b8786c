# A task that a recovery had lost kept its name for ever

**Found** by a fault run: back up, create `de`, join it, lose every disk, recover, and create `de` again. The new task had a lower `created_task_count`, so each device that had joined the lost one refused it as ended.
The same happened if the backup revived a retired task of that name. A phone's job also stayed with the lost task, which answers like a wrong URL.

**Fix.** A device orders tasks by the latest recovery under which each is known to exist, and only then by the count. A round's number shows its recovery, so the device file is unchanged.
Ordering by the recovery of a task's creation would have missed the revived task. Before it refuses a name, the client fetches the chain. After three failed runs, a job looks its name up again.

**Tests.** `a_task_that_a_recovery_has_lost_frees_its_name` and `a_job_leaves_a_lost_task_with_its_pending_upload`.
