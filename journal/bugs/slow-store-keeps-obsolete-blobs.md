# A slow or full store was never cleaned

**Found by.** A model-run test of the running service, on real processes. The full bucket is from [a review of storage](../storage-review.md).

**How it showed.** A store with a round trip of 0.6 s kept the checkpoints of finished rounds. So did a mock of a full bucket, whose retried writes mark it as slow.

**Cause.** Deletion began with one listing of all stores, which did not wait for a slow one.

**Fix.** Each store is listed and cleaned by itself, with the ordinary timeouts, for checkpoints and for expired results. Checkpoints have a step of their own.

**Cost.** One more listing of the results per store and pass. A silent store lengthens a pass by its timeout of 60 s.

**Test.** `obsolete_blobs_are_deleted_from_a_slow_store` in the storage crate's `checkpoints.rs`. No full bucket was run; it takes the same path.
The test fails without the fix.
