# A phone's job deleted an unchecked receipt, and reported nothing

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** A phone was offline while another task took its task's name. It joined the new task, and no event named its last round in the old one.

**Cause.** A catalogue entry with another id deleted every round of the former task. A single `task_retired` during a check deleted its receipt too.

**Fix.** The job keeps a file for each task that its name has meant, and ends their rounds first: it resumes each upload, and checks each receipt. A failure defers that to the next run. Only an expired result, or a task that most URLs do not know, is skipped, with an event.

**Cost.** An unreachable former task costs each run about a minute. The job's directory gains the files `task-ID`.

**Test.** `a_receipt_is_checked_after_another_task_has_taken_the_name` and `no_denial_of_a_receipt_s_round_deletes_the_receipt`.
