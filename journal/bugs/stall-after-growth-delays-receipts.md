# After a stall of rounds from before a growth, receipts come up to a minute late (open)

**Found by.** A model-run test of the batch slots, on real processes and a busy host.

**How it showed.** Four tasks had rounds from before `add-replicas`. Two of the first four replicas were paused for 20 s while 300 or 400 devices arrived.
The last receipt came 31, 51 and 37 s after they resumed. Without the growth that was 8 and 15 s, and with 0.5.0 it was 14 and 15 s. No receipt was lost, and the sums were exact.

**Cause, from reading only.** The node still has a quorum, so it refuses these uploads as `overloaded`, and reports no outage. Each refusal lengthens the next `Retry-After`, up to 30 s, and the client's jitter can double that.

**Fix.** None was tried. The node could answer `unavailable` with a short delay while a round's signers lack a quorum.

**Test.** None.
