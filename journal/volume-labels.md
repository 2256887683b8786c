# Volume labels

## Problem

Release 0.4.0 identified a store by a binding blob, which each aggregator polled every 2 s, or every 20 s outside the
archive. Between two polls every call trusted the cached answer. Only checkpoint writes checked the disk themselves, by
listing a directory before and after the write. Three tests against 8d1ed97 showed the consequences:

- After a swap of two directories, a deletion pass removed another task's result and returned success.
- With the only copy of a result on an unreachable draining store, repair returned the same report as for a complete archive.
- Three nodes that probed one store wrote one key. R2 and Cloud Storage take one write per second and key.

## Where the check runs

| Option | Cost | Why not |
|---|---|---|
| Poll, as before | None per call | A swap between two polls is missed, and a deletion cannot be undone. |
| The client lists a marker around each call | Two more requests per call | The disk can still change between the listing and the call. |
| The server reads the label once, and keeps the directory open | None per call | The open descriptor prevents an unmount, and the server misses a wipe or a relabel. |
| **Each request names the label, and the store reads it in each call** | Two reads of a cached file | Chosen. |

Only the chosen option was built and measured. A call opens the root, reads the label through that descriptor, and resolves
every path from it. So a deletion cannot reach a disk that was mounted after the check. The call then opens the path again, and
requires the same label and the same inode. The inode matters: a copy that replaces the directory during a write has the
label and lacks the blob.

A bucket cannot check anything. Its client rereads the label before each deletion, and before it reports a listing or a
missing blob. Writes rely on a check that is at most 2 s old, because a read after each write would add a round trip to each
receipt. So a write in the 2 s after a bucket is emptied can be acknowledged. That blob is durable, and the bucket then fails every call.

## Cost

`cargo bench -p onesum-storage --bench checkpoint`, on 3 cores of a 32-vCPU AMD EPYC guest with ext4. Other jobs kept the load
average between 118 and 179. The versions ran alternately, four times each. Each cell has the range of the four runs, in ms for 12.8 MB.

| Row | CPU, 8d1ed97 | CPU, labels | Median latency, 8d1ed97 | Median latency, labels |
|---|---|---|---|---|
| directories: checkpoint | 6.1 to 6.6 | 5.5 to 7.5 | 13.6 to 23.8 | 14.9 to 25.9 |
| directories: get | 4.9 to 9.6 | 4.2 to 12.0 | 7.2 to 7.9 | 6.4 to 7.3 |
| stores: checkpoint | 43.4 to 52.1 | 44.1 to 61.4 | 36.2 to 56.0 | 29.6 to 60.6 |
| stores: get | 24.3 to 27.7 | 23.7 to 29.2 | 20.0 to 23.0 | 17.9 to 23.8 |

The noise hides any difference, so a second measurement bounds it. A whole read of a missing blob, with both checks and the
switch to a blocking thread, took 69 to 86 µs of CPU in the test profile. Replacing a checkpoint takes four calls, so the checks add
less than 0.35 ms. The benchmark of 8d1ed97 also omits the two marker listings per copy that its aggregators made, and that are now gone.

## Smaller decisions

- **The file is `_label`.** With a leading dot, `rm -r blobs/*` would leave a label on an empty volume, and `cp -r blobs/*` would omit it.
- **A label is replaced by compare-and-swap,** under a lock on the directory or with a conditional PUT. A service that answers 501 gets a
  plain PUT, since 0.4.0 needed no conditional writes. A write of the label that a volume already has succeeds, so commands can repeat it.
- **`/healthz` succeeds on an unlabelled directory.** Otherwise a load balancer would hide the server from `onesum format`.
- **The server reads a refused upload to its end,** so that a client which is still sending receives the mismatch.
- **A map's body needs only one store.** With a majority, nobody could replace the first of three lost disks.

## Keys that several nodes write

| Health key | Why not |
|---|---|
| One per process, forever | Each restart leaves a key. |
| A new one per probe, with a deletion of the previous | It doubles the requests, and fills a versioned bucket with delete markers. |
| One per process, and each node deletes the others' keys | The deletion is a second writer of a live key. |
| **One per process and 10 minutes; a key in two listings 10 minutes apart is deleted** | Chosen. It needs no shared clock. |

In four simulated hours with a restart of two nodes every 5 minutes, over 100 keys were written, and at most 15 existed at once.

Separate health keys were not the whole fix. Several nodes can store the same certificate at once, and a blob's key is its content's
digest. So a write that is still throttled after its retries now succeeds if the bucket has the same content. Without that, the test with six nodes fails.
