# After `abort`, one read error aborted a readable round

**Found** by a model's reading of the finalizer, and reproduced in the aggregator's tests. The operator had permitted the abort of a round whose checkpoints were intact. Their reads failed during one attempt, and the round was aborted.

**Cause.** The request counted at the first failed attempt, whatever the error was.

**Fix.** It counts once every store answers that it lacks a checkpoint, or this node's reads have failed for 10 s.

**Test.** `a_brief_read_failure_aborts_no_round_whose_abort_is_permitted`.

**Cost.** None if the round was stuck before the command. Otherwise its abort takes up to 10 s longer.
