# An idle aggregator refused a sequential reader of old rounds

**Found by.** A model-run test of the core under load, which then showed it without any: 6 of 40 requests got `unavailable`.

**Cause.** The cache of old files evicts lazily, so it holds one file too many. A hit on that file runs the eviction, which empties the slot that the hit returns. The code took an empty slot for overload.

**Fix.** It looks the file up a second time, which loads it.

**Test.** `an_auditor_that_reads_many_old_rounds_in_turn_is_never_refused`. Short cycles of rounds alone did not fail: a hit runs the eviction only after a pause.

**Cost.** None.
