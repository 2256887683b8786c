# `backup` kept the retention boundary of a forked epoch

**Found by.** A reading of the code.

**How it showed.** Only in the test below. A backup of a fork had a boundary of round 1,000,500. The next backup of the other branch kept it, so that branch's retained rounds counted as expired.

**Cause.** `restore` dropped such a boundary, and `backup` did not. Its new manifest no longer showed the fork, so a later restore would have deleted those results.

**Fix.** Both commands drop it.

**Cost.** None.

**Test.** `a_backup_drops_the_boundary_of_a_forked_epoch` in the aggregator's `tests/retention.rs`.
