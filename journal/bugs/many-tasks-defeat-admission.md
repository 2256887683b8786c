# Many tasks defeated admission control

**Found by.** A model-run test of overload.

**How it showed.** With 40 tasks on saturated replicas, a verdict's p99 was 18 to 26 s, against 1.6 s with one task.

**Cause.** Each task had its own admission window, so 40 tasks admitted 40 times the capacity. Each also had its own limit of batches, which stayed small while they queued.

**Fix.** A node has one window, backlog, congestion probe and rate of retries, and each task an equal share of a full window. The p99 is 2.8 s. [The measurements](../overload-collapse.md).
The tasks also share [one limit of batches](../batch-slots.md), and a batch grows until it has its slot.

**Test.** `further_tasks_do_not_raise_the_uploads_that_a_node_admits`, `forty_tasks_keep_the_queue_as_short_as_one`, `a_task_that_overloads_the_node_keeps_no_other_out` and `a_stalled_task_does_not_limit_another`.
For the batches, `the_same_batches_in_more_tasks_queue_no_more_at_the_replicas` and `uploads_that_arrive_while_the_replicas_are_busy_form_one_batch`.
