# One stale URL turned an outage into an error that ended the trainer

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** One of two URLs answered every path with a web page. When the other was unreachable for 25 s, the trainer exited with `VerificationError`.

**Cause.** Python chose the exception by the first reply that failed its verification, although another URL could still answer. Rust's `is_outage` was true for the same error.

**Fix.** Such a reply gives `VerificationError` only if no URL may answer later. Otherwise the error is `UnavailableError`, whose message lists every failure.

**Cost.** None.

**Test.** `test_a_url_that_serves_other_files_leaves_an_outage_an_outage`.
