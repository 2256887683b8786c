# High latency to etcd limits a node to about 8 receipts a second (open)

**Found by.** A model-run test of [the fix for a slow link](bug-slow-ledger-link.md), which introduced it. No fix has been tried. The old bug stopped all receipts, so that fix stays.

**Symptom.** At a round trip of 1.6 s, about 600 of 1,200 devices got a receipt in 80 s. Before that fix, all did.

**Cause.** By reading: `measure_read_delay` counts the link's base latency as the batch's delay, so batches stay at their minimum of 16.

**Fix to try.** Subtract the delay that reads have without a pending batch.

**Test.** The expected failure `reproductions/history/high-latency-shrinks-batches.py`.
