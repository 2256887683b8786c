# After `add-replicas`, full batches exceeded the replicas' request limit

**Found by.** A model-run test of the replicas.

**How it showed.** After a growth from four replicas to six, each replica refused full batches of 2,000,000-value uploads with 413.

**Cause.** The certifier counted the uploads that fit a request with the trust file's four replicas. Six seeds enlarge each upload's part of it.

**Fix.** The certifier takes the task from the head, which has the current roster. It no longer keeps a copy.

**Cost.** None.

**Test.** None. An in-process test that grew only the chain in the ledger did not finish, and a real growth needs full batches of large uploads, which a test machine does not reach reliably.
