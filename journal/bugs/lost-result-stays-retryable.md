# A lost result answered "retry" without end

**Found by.** A model-run test of restores, on real processes.

**How it showed.** After a total loss, the last round's certificate returned from the replicas. Its sum, its member list and every receipt
lookup answered `unavailable`.

**Cause.** Every error of the blob store was reported as retryable, including the one that every store has no intact copy.

**Fix.** That error gives 410 `outcome_lost`, or `result_expired` if a new read of the ledger shows that the round has expired meanwhile.

**Test.** `absence::a_certified_file_that_every_store_has_lost_gets_a_final_error`.
The test fails without the fix.

**Cost.** None.

**Failed attempt.** The first fix passed a test of the list's download, but receipt lookups still said "retry". They pass through two caches, and
only one wrapper of the error was removed. Repeating the original case showed that.
