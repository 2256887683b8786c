# A reverted replica kept an old watermark after its peers confirmed it

**Found** by a model's reading of the catch-up, and reproduced on in-process replicas. Three replicas held a watermark of 9 members. One was reverted across a reboot, was confirmed by two peers, and still held that of 5.

**Cause.** An admitted state took a peer's watermark or ledger mark only where it had none. So two replicas then lacked an acknowledged watermark.
A third that lost its disk could catch up from those two, and a restored ledger would have passed as complete.

**Fix.** The catch-up that confirms a state merges like that of an empty one. Merging at every unconfirmed start was rejected: after a power loss, one lying replica could then have replaced the watermarks of all others.

**Test.** `reverted_replica_adopts_the_watermarks_of_the_peers_that_confirm_it`.

**Cost.** None.
