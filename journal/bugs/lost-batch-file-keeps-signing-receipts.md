# A round whose batch files were lost went on signing receipts

**Found by.** A model-run test of [the check for lost checkpoints](receipts-after-all-stores-lost.md).

**How it showed.** Every store was formatted while the aggregators ran and a round had 20 members. The replicas restarted later. 1,000 further devices got receipts for that round, which ended as `storage_lost`.

**Cause.** The running process wrote its checkpoint again, which hid the loss. No process can write a batch file again, and nothing checked those before the close.

**Fix.** An aggregator that finds a checkpoint lost, or fails to find a batch file for a replica, takes no upload until it has found every batch file of the round. If the checkpoints are present and no store has a batch file, it closes the round at once, while the replicas may still release it from memory. A round under its minimum keeps its longer wait, unless a command has changed the map since its last batch.

**Cost.** None without a loss: batch files are not checked then. After one, a round under its minimum is aborted, although it could have been published if no replica restarted.

**What remains.** A loss of batch files that no aggregator sees as a lost checkpoint is noticed only when a replica needs one, and then only by the leader. The other aggregators sign receipts until the close. That takes up to 5 s, or the longer wait of a round under its minimum. Checking every batch file periodically would end that, at one read for each commit of the round.

**Test.** The tests of batch files in the aggregator's `tests/lost_checkpoints.rs`. One is an expected failure for what remains.
