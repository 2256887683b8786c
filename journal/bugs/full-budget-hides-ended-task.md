# New tasks made an ended task's results unavailable

**Found by.** A model-run test of restores.

**How it showed.** Once new tasks had filled the budget, every aggregator answered 503 for an ended task's certificates.

**Cause.** A read-only runtime needed the memory of a live task, and no check left room for it.

**Fix.** It reserves only its caches, and is never refused them. The check of a creation leaves room for those of the ended task with the highest dimension. If several do not fit, the others' runtimes stop.

**Cost.** Those caches take memory from staging while the ended task is read.

**Test.** `test_an_ended_task_serves_its_result_beside_as_many_tasks_as_fit`.
