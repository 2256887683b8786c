# A creation beside several ended tasks that are being read leaves each running task one staging slot (open)

**Found by.** A model-run test of [the fix for one ended task](ended-task-read-starves-intake.md), on real processes.

**Symptom.** With a budget of 2,000 MiB, a client read an outcome of each of three ended evaluation tasks every 10 s. `task create` then accepted nine tasks, and intake fell from 104 to 8 receipts a second while the reads lasted. The same reads cost nothing if they began after the creations.

**Cause.** A creation counts the cache of one ended task, and relies on the eviction of the others. Only the opening of a runtime evicts one, and these were already open.

**Workaround.** Stop those reads for over 60 s, which ends their runtimes, or raise `memory_budget_bytes`.

**Not tried.** `apply_records` could stop every read-only runtime but the latest while the staging budget is overcommitted.

**Test.** `test_reads_of_ended_tasks_leave_staging_slots_after_creations` is an expected failure.
