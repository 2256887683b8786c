# A round that could not be published went on signing receipts

**Found by.** A model-run test of the README's known limits.

**How it showed.** Every store was lost and formatted while a round had 20 members. 1,000 further devices got receipts for that round, which ended as `storage_lost`.

**Cause.** Only the finalizer noticed an absent checkpoint, after the close.

**Fix.** An aggregator checks the open round's checkpoints before it takes an upload, after its start and after each change of a store. The leader repeats that every 5 s. A node that finds one lost is unready. A process that still runs writes its own checkpoint again. Otherwise the round closes once every store has lacked the checkpoint for 10 s.

Two simpler rules were rejected. Closing at once would abort a round under its minimum while the stores merely run on earlier copies of their disks, so such a round waits for one round's duration unless a command has changed the map. Closing for an absent batch file would end a round that the replicas can still release from memory. That [proved wrong](lost-batch-file-keeps-signing-receipts.md).

**Cost.** One read of a byte for each checkpoint every 5 s, and one listing by each idle process. A loss that no command follows can go unnoticed for 5 s, and for longer at an aggregator that does not lead.

**Test.** The aggregator's `tests/lost_checkpoints.rs`.
