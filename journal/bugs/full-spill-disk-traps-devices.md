# A node with a full spill disk stayed ready

**Found** by a model-run test of ingest. Behind HAProxy, 8 to 10 of 30 devices retried at that node until their round closed, while two others were idle.

**Cause.** A failed write ended only its request. Readiness and the slot count ignored the disk, and the broken upload kept its slot and its chunks.

**Fix.** A chunk whose write failed is set aside, and a probe repeats that very write once a second. Meanwhile the node has only the slots whose bodies fit in memory and in the
part of the file that exists. With none, or after another error than a lack of space, it is unready. A failed write discards its body, so the others can complete.

| Option, by reasoning | Why not |
|---|---|
| Unready after any failure, until the file grows again | A spill budget above the disk's size would stop the node for good, since the file never shrinks |
| A probe that writes to any free chunk | That succeeds on a full disk |

**Cost.** The node learns of a full disk from an upload, whose device sends its body again.

**Test.** `reproductions/ingest/full-spill-disk-traps-devices.py` gets 30 receipts in 5 s. It now also requires the slots to return with the space.
The test fails without the fix.
