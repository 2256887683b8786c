# A node with a hung spill disk stayed ready

**Found** by a model-run test of disk faults. On a frozen file system, an upload got no reply in 70 s.

**Cause.** A spill write had no timeout, nor had the next request's wait for it, and readiness ignored the spill file.

**Fix.** Both waits end after 10 s with `unavailable`. The node is unready while reads or writes are pending and none has returned for 5 s.
The age of the oldest call was rejected by reasoning: a working disk behind a thousand queued writes would fail it.

**Cost.** A hung write keeps its thread and its slot until it returns.

**Test.** `reproductions/history/hung-spill-disk-stays-ready.py`, which now also requires a receipt after the thaw.
The test fails without the fix.
