# High latency to etcd limited a node to about 8 receipts a second

**Found by.** A model-run test of [the fix for a slow link](slow-ledger-link.md), which introduced it.

**How it showed.** At a round trip of 1.6 s, about 600 of 1,200 devices got a receipt in 80 s.

**Cause.** `measure_read_delay` counted the link's base latency as the batch's delay, so batches stayed at their minimum of 16.

**Fix.** It subtracts the shortest round trip of the last 10 s. That comes from the etcd client's probes, which have their own connection and so wait behind no batch. All 1,200 devices then had a receipt in 34 s.

| Option, by reasoning | Why not |
|---|---|
| The delay of the smallest batch as the base | On a slow link it includes the other nodes' batches, so each node would raise the others' base |
| The shortest recent read | On a saturated link every read waits |

**Cost.** A rise in latency still shrinks the batches for up to 10 s. A router whose queue stays full for 10 s passes for distance until it drains.

**Tests.** `reproductions/history/high-latency-shrinks-batches.py`, which was an expected failure, and `only_a_lasting_rise_of_the_latency_counts`.
