# An accepted reshape stopped the service

**Found by.** A model-run test of tasks.

**How it showed.** A reshape of `default` and a creation were both accepted, although the budget held only one. After the next outcome, `default` failed on every aggregator, and took the catalogue with it.

**Cause.** The check counted only running tasks, and a reshape takes its memory after an outcome. The new runtime also needed its memory while the old one still held its own, and did not start without it.

**Fix.** The check computes the memory of all tasks from their records. Two aggregators can still pass it at once, and an operator can lower the budget. So a runtime starts without its guarantee, serves results and the catalogue, and is not ready for uploads until it has that. The first task's memory for members now follows its reshapes too.

**Cost.** A creation or a reshape derives the spec of every live task. A node whose staging cannot hold one upload of a task still does not start it.

**Test.** `test_a_pending_reshape_keeps_its_memory_while_tasks_are_created` and `test_a_task_that_does_not_fit_serves_its_results_and_stops_no_other`.
