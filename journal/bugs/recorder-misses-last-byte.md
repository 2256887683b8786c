# The simulator reported a member that had not sent its last byte

**Found by.** A run of the deterministic simulation, as seed 712 of `576f98dd`.

**How it showed.** The checker reported `P5: device is listed, but never sent its last byte`.

**Cause.** The record was wrong. The phone sent its upload twice at once, and the two requests superseded each other until one byte remained.
The recorder takes a request of one byte for an admission probe unless a *finished* request has reached that offset. The request that had reached it was still open, so the real last byte was not counted.

**Fix.** The recorder keeps the highest offset of every request, finished or not. No check changed.

**Test.** The seed itself, which passed with this change.
