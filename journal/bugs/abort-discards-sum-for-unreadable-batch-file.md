# `onesum abort` discarded a finished sum whose commitments were unreadable

**Found by.** A model-run review of the wait for a round's last page of commitments. No release had the bug.

**Symptom.** Both holders of a batch file were unreachable, while the checkpoints were readable and the replicas had added every member. The round waited, and the log named `onesum abort`. That command then aborted the round, although its sum was already stored.

**Cause.** The finalizer treated an unreadable batch file like an unreadable checkpoint, also if only a page of commitments needed it.

**Fix.** The operator's request then gives up only the missing pages, and the round is published.

**The wait itself stays.** It takes two stores in two zones, which can also hold a checkpoint, and a result may be late. Publishing at once would make the round's audits fail for good after a short outage.

**Test.** `the_operator_s_abort_publishes_a_round_whose_batch_files_alone_are_unreadable`.
