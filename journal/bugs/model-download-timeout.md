# Model downloads waited in series

**Found** by a model-run test of ingest. With two stores paused, ten downloads got `unavailable` one at a time, the last after 37 to 44 s.

**Cause.** The cache shared a read's success but not its failure, and the timeout was inside the read.

**Fix.** The read is a task of its own, whose result all waiting requests get. One timeout covers the whole request. A timeout around the old queue alone was rejected by reasoning:
each request that reached its head would have had no time left for a read.

**Cost.** None.

**Test.** `waiting_downloads_share_one_read_and_its_timeout`. On real processes, all ten replies came after 10.0 s.
The test fails without the fix.
