# What an update costs an aggregator in upload format 3

## Problem

At the half rate, [an update](full-size-format-3.md) cost the aggregators 27 ms, etcd 4.9 and the stores 1.9, of a target of 41 ms for all components.
The receipts' p99 was 1.8 to 2.1 s on a half-idle host, and an aggregator's memory had not been measured.

## Method

`perf record -e cpu-clock --call-graph dwarf` sampled one aggregator for 20 s of `scenarios/full-size-floats.toml`, with 1,700 phones in a 42 s round. That is one node's share of
the half rate. It had five vCPUs of an Intel Xeon with AVX-512, on a host at a load average of 90 to 240. Each build ran once, so a difference under 0.5 ms in a total says little.

## Profile and roofline

An upload is 6.1 MB, and 1.2 times that arrives. The roofline assumes 12 GB/s for a pass over memory, 10 for AES-GCM and 5.5 for BLAKE3, and is an estimate.

| Stage of 3104aaf8 | Roofline, ms | Measured, ms |
|---|--:|--:|
| The kernel's copy, with its system calls | 0.6 | 1.06 |
| TLS records | 0.7 | 0.89 |
| The copy to staging | 0.3 | 0.60 |
| BLAKE3 | 1.1 | 1.66 |
| The fold and its column weights | 1.5 | 3.9 |
| Handshakes, about two for each member | 0.4 | 0.85 |
| HTTP, signatures and the scheduler | 0.4 | 2.0 |
| Addition | 0.5 | 0.70 |
| Checkpoints, the replicas, the ledger and their threads | 0.8 | 2.4 |
| **Aggregator** | **6.3** | **14.1** |

No stage that this page covers is over 1.6 ms from its roofline. The largest gap outside the kernels was etcd.

## Changes

| Change | Before | After |
|---|--:|--:|
| A body of 1 MiB or more starts without a read of the ledger: the node's ledger calls a second | 24.7 | 13.7 |
| A probe of etcd's members compares them only if their revisions differ: requests, counted | 24 | 6 |
| Both: etcd's ms per update, with one aggregator | 3.88, 4.12 | 3.25 |
| Parts of a body start at multiples of 16 KiB: ms to read and hash 13.9 MB, four alternating runs | 4.9 to 7.0 | 4.5 to 5.4 |
| At most 128 MiB is prefaulted ahead of the uploads: the peak in GB, of which 1.8 were resident by configuration | 3.1 | 2.1 |

The aggregator as a whole went from 15.6 to 14.0 ms, together with the first changes of the validator's kernels.

- **The read before an upload** kept a member from sending its body again to a node whose watch lagged. A long body now starts on a view up to 1 s old, and the sweep ends it
  once the view has its verdict. That also frees the prefix of a device that finished elsewhere. A small body would be gone by then, so it keeps its read.
- **etcd is still not proportional.** Three idle members take about 0.05 of the 0.085 cores. Most remaining reads are lookups after a broken connection, which must be linearizable.
- **Checkpoints** cost about 2 ms at this rate. Their count follows the receipts' latency, [not the load](checkpoint-writes.md#what-is-fundamental).
- **Memory.** By estimate, half of what the floats need is the prefixes of broken and silent uploads, which stay for 30 s. That part grows with the upload's size, not with its square.
- **The default spill file hides memory.** Its 32 GiB give thousands of slots, and each reserves 460 kB. With a budget of 3 GB, bodies spilled at a peak of 2 GB, for about 2 ms an update.

## The hand-written transport

Seven servers of `onesum-transport` ran side by side, each without one shortcut. A handler copied each body to memory, from links of 24 Mbit/s. Figures are CPU ms per upload.

| Without | 13.9 MB, six runs | 0.9 MB, three runs |
|---|--:|--:|
| Nothing | 6.41 to 6.88 | 1.19 to 1.26 |
| `SO_RCVLOWAT` | 14.9 to 16.6 | 1.62 to 1.77 |
| The handler's own reads | 8.23 to 8.98 | Not used |
| Non-temporal stores | 6.97 to 7.48 | 1.23 to 1.29 |
| Plaintext in place | 6.69 to 7.15 | 1.20 to 1.27 |
| Polling again after a self-wake | 6.39 to 6.80 | 1.29 to 1.40 |

All stay. Plaintext in place gains least: 0.06 to 0.38 ms, but in each of the six runs. The repeated poll gains only for bodies that hyper reads, which include the stores' checkpoints.

## The slowest receipts

One aggregator had a p99 of 1.04 s, so the tail needed two. A duplicate is found when a commit starts. Its batch is then certified again without it, and waited a second whole interval.
Now a commit is also due one interval after the last byte of any of its uploads. Only a recertified upload can shorten the interval by over half, or slow replicas would cause a checkpoint for every batch.

One round of each build had three aggregators, 1,000,001 floats, 1,700 phones in 40 s and 1.5% of duplicates, at a load average over 200. No staging memory was resident.

| Build | Receipt p50; p99; max, s | Aggregators; etcd, ms per update | Peak of each aggregator, MB |
|---|---|---|---|
| 3104aaf8 | 0.73; 1.94; 3.23 | 13.3; 6.8 | 483 to 612 |
| 97410d7f | 0.67; 1.25; 1.43 | 11.9; 5.0 | 433 to 460 |

Not built: removing a duplicate as soon as the log shows it. By estimate that avoids under half of the early commits. I had first suspected the bursts at the opening and the deadline.

## Not changed

From the close to the result, one node took 233 ms: 29 to add, 51 to release, 103 to unmask, 17 to store and 25 to decide and record. Releasing beside the addition would save the shorter of
the two, but [spend the updates](certified-batches.md#what-is-stored) of a round whose checkpoints are unreadable.
