# An aggregator of a replaced ledger destroyed the open round

**Found by.** A model-run test of storage faults.

**How it showed.** An aggregator was cut off with a certified upload while the operator activated a restored ledger. It then appended the upload to the old ledger, and stored that watermark, so the new ledger aborted 1,000 receipts. If the new ledger already had further members, it instead deleted a checkpoint that the new ledger named.

**Cause.** A watermark's swap was not conditional on the ledger's generation, and the process exits only once it has read its ledger. The committer deleted the previous checkpoint whatever the replicas answered.

**Fix.** A swap names the digest of the first task's ledger mark, and an aggregator names only a mark that does not supersede its ledger. A replica that missed the activation still has the old mark, so an aggregator also needs the marks of a member of every quorum, at most 4 s old. A checkpoint is deleted only after a durable watermark. [The decision](../fencing-delayed-writes.md) has the alternatives.

A swap that was delayed for a whole activation still aborted the round, if it reached a replica that had missed the activation. So a watermark now has its ledger's generation, and the activation copies a quorum's watermarks to the new ledger. Any other watermark of an earlier generation is ignored.

**Cost.** The enclave's calls have version 13. A watermark takes one more round trip after each change of the mark, and once in 4 s. After an activation it has nine more bytes. `activate` reads one more status of a quorum, and writes one record for each task.

**Test.** The five tests of an activation in the aggregator's `tests/delayed_nodes.rs`, and `watermark_swap_must_name_the_held_ledger_mark` and `catch_up_prefers_a_later_generation_to_more_members` in the enclave's `catch_up.rs`.
