# One read of an ended evaluation task left the running tasks one staging slot

**Found by.** A model-run test of [the migration's memory check](raised-budget-stops-evaluation-task.md), on real processes.

**How it showed.** `migrate` accepted a budget of 600 MiB with an ended task that had only metrics and models. For a minute after each read of that task, the first task took 74 uploads in 10 s, instead of 1,000.
Without a migration, `task create` accepted four tasks instead of one, and a read then had the same effect.

**Cause.** A read reserves the ended task's cache in the staging budget. The migration counted no such cache. A creation counted that of the ended task with the largest dimension, but an evaluation task has the smallest dimension and the largest cache.

**Fix.** Both checks count the largest cache of any ended task, with one function. The migration now names a budget that suffices, and the creation of the second task fails. Both cases then kept their 1,000 uploads.

**Test.** `a_sufficient_budget_holds_the_largest_cache_of_the_ended_tasks`, which calls the migration's check.
