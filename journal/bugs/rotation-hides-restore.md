# A host that missed a key rotation dropped a receipted update

**Found by** a reading of the documents, and then a model-run test of recoveries.

**How it showed.** The other hosts signed a receipt with the new key. etcd was restored, and the outdated host published the round without
that member.

**Cause.** A watermark under a key that the trust file lacked counted as a forgery.

**Fix.** Every node signs a ledger mark before its first watermark, and each mark lists the four keys that signed before it. A watermark
counts if its key is in the trust file, in an authentic mark, or in the marks of two replicas. A writer that meets an unverified watermark
which its log lacks waits for the reconciler's verdict before it replaces it.

**Test.** `a_lost_receipt_under_an_unknown_key_aborts_its_round` in the aggregator's `tests/ledger_marks.rs`.
The test fails without the fix.

**Cost.** 128 bytes in the mark. More than four rotations within one unfinished round, with the first key retired, would still hide its
watermark.

**Rejected and failed attempts.** The first fix believed any watermark that two replicas held, on the guess that a faulty replica is alone.
`a_watermark_that_no_aggregator_signed_aborts_nothing` failed: a replica copies its peers' watermarks at every restart, so a forgery spreads
without a second fault. A mark is copied only by a replica that has none.
