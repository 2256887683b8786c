# After two reshapes, a created task had no memory

**Found by.** A model-run test of the tasks' memory guarantees.

**How it showed.** A task of 2,000,000 values was reshaped to 8, and ten rounds later to 9. A new task of 2,000,000 values was then accepted, but had no open round until the first task's next outcome.

**Cause.** The capacity check counted the record's last two specs. The runtime held the guarantee of the two before, until its restart.

**Fix.** The check counts the greater of the recorded and the held guarantee of each task.

**Cost.** Such a creation is refused until that restart. Two things remain: a task that has shrunk keeps its earlier spec's memory until its next reshape, and a reshaped first task keeps its guarantee after it has ended.

**Test.** `test_a_creation_counts_the_memory_that_a_reshaped_task_still_holds`.
