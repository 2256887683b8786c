# Downloads of results had no storage timeout

**Found** by a model that searched for other cases of [the same mistake](model-download-timeout.md).

**Cause.** An outcome, a sum, a member list and a proof waited for the stores' own timeouts, which reach 60 s for a listing and 266 s for each copy.

**Fix.** Each wait ends after 10 s with `unavailable`. Up to 64 reads of files go on without their requests and fill the cache. Otherwise a file that takes longer could never be served.

**Cost.** None. A request for an old round's file has one such wait for its certificate, and one for the file.

**Test.** `a_download_waits_only_the_storage_timeout_and_its_read_goes_on`.
The test fails without the fix.
