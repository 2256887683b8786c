# Certified batches in the aggregator

## Problem

In upload format 3 the replicas verify each proof and check its seeds before a receipt, and add the seeds up before a release. That is three quarters of the servers'
cryptography ([public-norm-proof.md](public-norm-proof.md)). A replica's sums are only in memory, and a replacement has none of its predecessor's keys. So the aggregator must
decide when to ask the replicas, and what to store so that any replica can add every member again. 12a38e3d is the last commit with the earlier pipeline.

## When the replicas are asked

| Option | Result |
|---|---|
| Inside the commit, for all of its uploads | Not built. The batches are largest, but with 1% faulty phones most commits hold an upload that needs a second request, and every receipt of that commit waits for it. |
| Each upload at once | Not built. A verifier takes 3.4 to 4.8 ms for one proof, and 2.1 to 2.9 ms for each of 32. Each batch also stores 8 kB of summed rows, which every replica decodes. |
| **A stage before the commit** | A partial batch starts every 0.1 s, unless one is queued. At 52 uploads a second a batch has five, and under saturation 32. A slow batch misses a commit, and delays no other. |

The earlier pipeline added a batch's bodies to a sum of their own while the previous commit was stored, because it had to hash that sum. Nothing checks a sum now, so the bodies
go directly into the running sum. That removes one copy of the sum and one pass over it.

A void record keeps its certificates. Only a batch with a device that has lost its chance is certified again, so one device that uploads to two nodes costs at most 31 further checks.

## What is stored

| Option | Result |
|---|---|
| Envelopes in the ledger's record | Not built: about 5 kB for each member, against 240 bytes, to every node's watch. |
| One blob for each batch | Not built: about ten times as many durable writes as one for each commit. |
| **One blob for each commit, written beside the checkpoint** | Both writes run at once. |
| A ledger record for each set of forwarded envelopes | Not built. A restore of the ledger would lose envelopes that may be the only ones left for their replica. |
| **Forwarded envelopes under a name that follows from their batch and key** | A listing finds them. |

Checkpoints are repaired by reading one byte of each copy every 2 s. A round has some hundreds of batch files, so maintenance compares one listing of each store instead.

The release could run beside the addition of the checkpoints, since it no longer names the masked sum. It still follows the addition: a release spends the members' updates, and a round
whose checkpoints are lost would then abort with them spent.

## A check that was lost

The hash check of format 2 also caught a body that changed between its validation and its addition. Now such a body would enter the checkpoint, and abort its round.

| Option | Result |
|---|---|
| Hash a spilled body again before adding it | Not built. It reads the disk twice, and the second read is still unchecked. |
| **A CRC-32C for each 4 KiB of the spill file** | Every read is checked, for 256 bytes of memory for each spilled chunk. |

Memory is not covered. A flipped bit there aborts a round, and never gives a wrong sum.

## Admission

Admission took any gap of over 1 s between two validations for an outage of the replicas, and left it out of the latency. Saturated replicas now answer for 32 uploads at once.
This is the p99 from last byte to receipt in the admission model, with 400 uploads offered a second and commits of 0.5 s:

| The node's share of the replicas, uploads a second | Every long gap is an outage | A long gap after another is a queue |
|---|--:|--:|
| 200 | 2.17 s | 2.17 s |
| 50 | 2.69 s | 2.69 s |
| 20 | 2.92 s | 2.44 s |
| 10 | 3.91 s | 2.70 s |
| 5 | 3.44 s | 3.70 s |

The guess was that the old rule would never shrink the window. It does, since a part of each gap still counts. At five uploads a second both rules miss the target of 3 s.

## Ranges of old results

A node caches four files of old rounds. Routine checks of many old rounds would evict one another, and each request would read 13 MB. The node now reads only the index and the requested rows.
No store's digest covers a range, and a cache keeps a reply for a year, so the node compares each row with the certified index first. After any mismatch it reads the whole file, which also rewrites the corrupt copy.
