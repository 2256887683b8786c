# Two downloads of one result corrupted each other

**Found** by a model-run test of clients: 12 of 120 calls on two threads failed.

**Cause.** Every transfer wrote `ROUND.partial-sum`, and the HTTP stack writes without the directory's lock. Models had the same fault.

**Fix.** Each transfer has its own file, named in its cursor, which starts as a copy of the longest other one. A rename would not do, since the other
stack keeps writing to the open file. Nor would a lock, since the request can outlive the process.

**Cost.** A resumed download copies its prefix. A killed transfer's file stays until the download is complete, or another starts five minutes later.

**Test.** `concurrent_downloads_have_their_own_files_and_leave_none`.
The test fails without the fix.
