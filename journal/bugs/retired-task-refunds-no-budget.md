# A retired task's last round was never refunded

**Found by.** A model-run test of the clients.

**How it showed.** The last round of a task with noise was aborted. Each later check-in raised `TaskRetiredError`, and the round's privacy budget stayed spent.

**Cause.** A check-in and a submission fetched the evidence for a refund only after they had the open round.

**Fix.** After `task_retired` they fetch it for every attempt in the task, and then return that error.

**Cost.** That error can come up to 15 s later.

**Test.** `the_last_round_of_a_retired_task_is_refunded`.
