# A round whose batch files were lost went on signing receipts

**Found by.** A model-run test of [the check for lost checkpoints](receipts-after-all-stores-lost.md).

**How it showed.** Every store was formatted while the aggregators ran and a round had 20 members. The replicas restarted later. 1,000 further devices got receipts for that round, which ended as `storage_lost`.

**Cause.** The running process wrote its checkpoint again, which hid the loss. No process can write a batch file again, and nothing checked those before the close.

**Fix.** An aggregator that finds a checkpoint lost, or fails to find a batch file for a replica, takes no upload until it has found every batch file of the round. If the checkpoints are present and no store has a batch file, it closes the round at once, while the replicas may still release it from memory. A round under its minimum keeps its longer wait, unless a command has changed the map since its last batch.

**Cost.** None without a loss: batch files are not checked then. After one, a round under its minimum is aborted, although it could have been published if no replica restarted.

**The second fix.** Only the leader reads batch files, so the other aggregators at first signed receipts until the close, and every node still committed the uploads that it had admitted.
A node that finds a checkpoint or a batch file in no store now writes `head/loss-notice`. Each node then commits nothing until it has found all of the round's blobs itself.
The same transaction writes the repair fence, so a node that has not seen the notice cannot append. A periodic check by every node would instead cost one read for each commit of the round.

**What remains.** A lost batch file is noticed only when a replica or a page of commitments needs it. Until then the replicas can release the round from memory.

**Test.** The tests of batch files in the aggregator's `tests/lost_checkpoints.rs`. `no_node_signs_a_receipt_once_the_leader_has_missed_a_batch_file` was the expected failure, and now also holds an append in flight.
