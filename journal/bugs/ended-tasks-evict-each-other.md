# Readers of two ended tasks stopped each other's runtimes

**Found by.** A model-run test of the tasks' memory guarantees.

**How it showed.** Live tasks nearly filled the budget, and two ended tasks had ten readers each. 23% to 54% of their requests got "the task is restarting at this aggregator".

**Cause.** The budget held the caches of one ended task. A start on demand stopped the other runtime at once, with its requests in progress.

**Fix.** An evicted runtime has up to 5 s to finish its requests, and those of the new one wait until it has stopped. Tasks start on demand one at a time, and one start serves all requests that wait for that task.

**Cost.** Under such a budget, a request can wait for the other tasks' requests, and each switch still starts a runtime.

**Test.** `test_readers_of_two_ended_tasks_do_not_interrupt_each_other`.
