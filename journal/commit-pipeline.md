# The commit as a pipeline with one record

## Problem

One task checked a batch, stored its checkpoint, appended it, waited for a watermark, and then appended its refusals as a second record.
The next batch's CPU work waited for all of that. Each refusal record had a copy that stayed in etcd for 480 rounds: with 160,000 such keys, an
estimated day of the usual load, a compaction took 1.8 s and an idle member 0.057 cores instead of 0.034. And the interval shrank with the sum, so a
task with 1,000 values committed as often as etcd allowed.

## Stages

| Option | Verdict |
|---|---|
| The first stage adds to the running sum, and assumes that the batch before it is not void | A void batch then invalidates its successor, which needs generations. Not built. |
| **The first stage keeps the batch's own sum, and the second merges it** | The same passes over memory as before, and nothing to undo. A second batch sum is allocated only once two batches overlap. |

Always overlapping would lengthen the tail when storage is slow: an upload would wait for the batch that is stored, the one that is checked, and its own.
So a batch overlaps its predecessor only at the deadline or when a quarter of the slots are queued. The gain of that overlap was not measured by itself.

Staging slots are now freed, and the flush is reported, at the append instead of after the watermark. The model is not part of a batch's key:
one check before the body and one condition of the append are all that was left to remove.

The retained refusals are a result file. That costs one thing, which the simulation found at once: a rollback of every store now loses them with the
round's sum, where they used to survive in the ledger. In return a backup has them. Keys that release 0.2.0 wrote are still read, and expire as before.

## The interval

It is now at least 50 ms times the node count, up to `commit_interval_ms`. So small tasks make 20 commits a second in the whole cluster until that
maximum is reached, and their receipts are slower by design.

Release builds on one 32-vCPU AMD EPYC guest at a load average of 65 to 420, with three etcd 3.4.23 members and TLS. 1,000 values, and about 200 updates a second
(260 with 13 nodes). Old and new alternated. The new build also has [the leader's watermarks](leader-watermarks.md). Counts are reliable on such a host, and times are not.

| Nodes (runs) | | Commits/s | etcd transactions/s | etcd ms per update | Aggregator cores a node | Receipt p99, s |
|---|---|---:|---:|---:|---:|---:|
| 3 (3; 4) | Before | 38-63 | 40-65 | 1.37-2.19 | 0.19-0.24 | 0.24-0.31 |
| | After | 20 | 31-32 | 1.05-1.45 | 0.14-0.18 | 0.28-0.49 |
| 13 (1 each) | Before | 110 | 110 | 2.05 | 0.097 | 0.41 |
| | After | 20 | 26 | 0.95 | 0.053 | 1.02 |

One more run of the old build is left out, in which the host starved it to half of the load.

## Claims

A claim kept two nodes from committing one device at once, for one more transaction before each commit. Three nodes, 1,200,000 values, 65 updates a second,
and 3% of the phones sending to two nodes at once, on the same loaded host:

| | Void batches, of about 48 | Receipt p50, s | Receipt p99, s |
|---|---|---|---|
| With claims | 0; 0; 0 | 0.79; 1.01; 0.90 | 1.82; 2.80; 2.18 |
| Without | 5; not recorded; 9 | 0.67; 1.33; 1.01 | 1.66; 4.92; 2.23 |

Claims do prevent void batches, but the host's noise exceeds any gain in latency. They are deleted. A void batch is now repeated at once, without the
interval, and one that the log contradicts before its checkpoint is written costs no write. On separate machines, with 1,830 updates a second on three nodes,
796 batches of a round were void and the p99 was 0.65 s. At 2,000,000 values and 1% of duplicates, about a tenth of the commits were repeated.
