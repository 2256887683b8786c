# Checkpoint writes

## Problem

Each aggregator writes its 12.8 MB running sum twice a second and deletes the previous one. With
three aggregators and about 155 receipted updates a second, every 26 ms of CPU per checkpoint adds
1 ms to each update, whose whole budget is 20 ms. The first version cost 33 to 48 ms on directories
and 107 to 120 ms on store servers.

Hardware: a 32-vCPU AMD EPYC guest (AVX-512), ext4 without a journal on a virtio disk, transparent
huge pages on request. Other jobs kept the load average between 10 and 30. Versions ran alternately;
ranges cover all runs. `cargo bench -p onesum-storage` reports the CPU time of the whole process, so
of the client and all servers, for one put and one delete. It misses kernel threads, which flatters
buffered writes.

## Floor

| Step, per 12.8 MB | CPU ms |
|---|---:|
| BLAKE3 | 2.9 to 3.1 |
| Direct overwrite of an existing file from huge pages, and `fdatasync` | 0.5 to 0.6 |
| Blocking rustls send and receive on loopback | 10.8 to 12.9 |

A majority of directories needs one hash and two writes: 4.2 ms. A majority of store servers needs
one hash, and twice a transfer, a hash and a write: 34 ms.

## Ways to write one file

A C prototype: create, write, `fdatasync`; two runs of 30 files.

| Method | CPU ms | Latency ms |
|---|---:|---:|
| Buffered, one call | 8.4 to 9.9, and 1.0 to unlink | 13 to 15 |
| Buffered, 1 MiB calls | 5.9 to 6.5, and 0.9 to unlink | 11 to 12 |
| Direct, through a 256 KiB copy | 4.3 to 4.8 | 14 |
| Direct, through a 1 MiB copy | 3.6 to 3.9 | 12 |
| The same after `fallocate` | 3.4 to 3.9 | 11 to 12 |
| The same with the copy in a huge page | 2.8 to 3.4 | 8 to 9 |
| Direct, from aligned 4 KiB pages | 1.6 to 2.3 | 10 to 11 |
| The same, overwriting an existing file | 1.2 | 8 to 9 |
| Direct, from huge pages | 0.6 to 1.2 | 5 to 6 |

Huge pages mattered more than expected. The probable cause is that this disk takes 254 segments per
request, which is 1 MB of scattered small pages. `fallocate` gained nothing. Recycling files would
gain under 1 ms and let a reader see a file change, so it was not built.

## Changes

Each row adds one change to the row above.

| Directories | CPU ms | Median latency ms |
|---|---:|---:|
| Buffered, three copies (the commit "Add the etcd ledger, the store server and the S3 backend") | 33 to 48 | 22 to 33 |
| Two copies, the third only as a hedge (`put_transient`) | 21 to 37 | 19 to 33 |
| Direct I/O, unaligned content through a copy | 12.2 to 13.4 | 20 to 21 |
| Content aligned to 4 KiB | 8.9 to 9.6 | 25 to 28 |
| Content in huge pages (`BlobBuffer`) | 6.1 to 7.5 | 13 to 19 |

| Store servers, mutual TLS | CPU ms | Median latency ms |
|---|---:|---:|
| Whole body in memory, buffered, three copies | 107 to 120 | 40 to 61 |
| Two copies | 67 to 93 | 32 to 75 |
| Direct I/O | 51 to 56 | 31 |
| Streamed through two 2 MiB buffers | 48 to 51 | 22 to 23 |
| *Benchmark corrected: a runtime per server* | 62 to 65 | 23 to 25 |
| Each server on a single-threaded runtime | 46 to 53 | 20 to 25 |

The benchmark first ran client and servers on one runtime, which hid a cost that separate processes
pay. `strace` showed about 170 `futex` calls and 90 `eventfd` writes per copy even there: the parts
of a body wake idle workers. One thread should receive roughly 100 checkpoints a second, which was
not measured; three aggregators send each store 4.

No gain: a pool of upload buffers (45 to 47 ms against 46 to 47). Worse: 512 KiB chunks meant to
stay in the L2 cache (49 to 52 ms).

## What it costs

- A read of a recent blob now comes from the disk, into fresh memory: 5 to 20 ms of CPU instead of
  5, with a worst latency near 65 ms instead of 5 to 15; through a server 25 to 39 ms instead of 20
  to 24. A round has a few reads and about a thousand writes.
- A checkpoint has two copies until repair finds it still there. Its acknowledgement never promised
  more. A store that hangs delays one put by 250 ms, and then one more every 5 s.

## Choice

All of the changes above: 1.5 to 1.8 times the floor on directories, and 1.4 times on store servers.
The server's own hash is 6 ms of that floor. It stays, because it turns corruption in the
aggregator's memory, or a truncated upload, into a failed put instead of a lost checkpoint.

## Two copies at any count of stores

`put_transient` wrote to a majority, so a fourth and fifth store added a copy and relieved nobody. It now writes two copies, and orders
the stores by a hash of their names and the blob's digest. A test counts the writes for 3, 4 and 9 stores.

| Option | Why not, or why |
|---|---|
| Record the stores in the batch | A new record format. A reader would still have to search after a repair or a replacement. [Added later](checkpoint-stores.md), as a hint. |
| Rotate the list by the digest, as before | A lost store's whole share goes to one neighbor, and the order depends on the configured list |
| **Rendezvous hashing** | Neither. A read goes on through every store, so it finds the checkpoints of earlier releases. |

With five stores a checkpoint used to survive the loss of two, and now that of one until it is repaired. Repair still copies a checkpoint
that stays for seconds to every store.

At three stores only the commit interval changes the traffic. These are computed, for three aggregators at 2,000,000 values:

| `commit_interval_ms` | MB/s to each of 3 stores | Of 6 | Receipt p99 at full load, s |
|---:|---:|---:|---|
| 500 | 55 | 27 | 1.00 (0.87-1.29), measured |
| **750** | 37 | 18 | 1.25 (1.12-1.54), estimated |
| 1,000 | 27 | 14 | 1.50 (1.37-1.79), estimated |

The estimate adds the difference of the intervals, as one aggregator showed: 0.94 s at an interval of 0.74 s, and 1.70 s at 1.48 s.
One second would meet the target for the stores and miss the one for receipts, so the default became 750.

That estimate was too high: on an idle host, 750 ms gave a p99 of 1.0 s and 35 to 39 MB/s. A store's rate does not depend on the load once every
commit has an upload, so it was measured with 1,650 phones in a 40 s round on three aggregators, over 22 s, on a host with a load average of 140 to 440:

| `commit_interval_ms` | MB/s to each of 3 stores, one run | Mean |
|---:|---|---:|
| 750 | 46.3, 31.0, 36.3 | 37.9 |
| 1,050 | 30.0, 24.4, 27.5 | 27.3 |
| **1,100** | 29.4, 20.6, 28.1 | 26.0 |

Hashing spreads the 40 writes of so short a window unevenly. The default is now 1,100 ms. That should give a p99 of 1.35 s, which the loaded host could not show.

## What is fundamental

A receipt needs its upload on two disks, inside a sum or by itself. So a node that has uploads writes two checkpoints per receipt latency, and their share of its
ingress is two over the uploads in a commit.

| Load | Uploads per commit at 1,100 ms | Share, computed |
|---|---:|---:|
| 40,000 phones, 3 nodes | 67 | 3% |
| 40,000 phones, 13 nodes; or 400,000 phones, 128 nodes | 16 | 13% |

The share depends on each node's load, not on the node count. Nodes beyond what the load needs raise it, and only a longer wait lowers it.

| Option | Why not |
|---|---|
| Compress or truncate the sum | Its residues are uniform, and the release certifies every bit of them |
| Store only the batch's sum | It has the same size, and the finalizer would read one for each commit |
| Two halves and their parity on three stores | A quarter fewer bytes. But each write waits for the slowest of three, falls back to copies when one of three stores is down, and each range needs decoding. |
| Count the aggregator's memory as one copy | A crash and one lost store would lose receipts |
| Commit when the batch reaches a multiple of the checkpoint's size | By itself it has no bound on latency. With one, it only makes commits earlier, so it serves small sums, whose interval is shorter. |
