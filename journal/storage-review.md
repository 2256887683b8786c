# Review of the storage layer and the aggregator

## Problem

The fault tests cover one failing storage call at a time. This review read both crates for wrong
assumptions about their dependencies, and for faults that last long or combine with a restore.

## Assumptions

"Source" means that the dependency's source was read. "Tests" means that only the tests against the
real server or file system support the assumption. None was tested by cutting power.

| Assumption | Evidence | Holds |
|---|---|---|
| etcd allows 128 operations and 1.5 MiB per request. | Source | Yes |
| An absent key compares as modification revision 0. | Source | Yes |
| A transaction without operations is evaluated without a quorum. | Source | Yes; the ledger adds a read. |
| A commit that reports exhausted space may have applied. | Source | Yes; it counts as unknown. |
| The codes and texts for compaction, quota and leader loss, and the `hasleader` key. | Source | Yes |
| A page at a compacted revision fails, and the header has the snapshot's revision. | Source | Yes |
| Paging a range takes linear time. | Measured | **No**: finding 7. |
| A restore lowers etcd's revision. | etcd's recovery guide | **No**: finding 8. |
| tonic's channel has no retry layer, so a commit is sent once. | Source | Yes |
| `object_store` pages listings, ends a prefix with `/`, and retries 5xx and 429. | Source | Yes |
| `object_store` maps every 404 to `NotFound`, a missing bucket too. | Source | Yes; the backend checks the error code. |
| S3 lists and reads what it acknowledged. | S3's user guide | Yes; see [S3](#s3). |
| Several processes can write and checkpoint one WAL. | SQLite's release notes | Yes from 3.51.3, which fixed a corrupting race. The bundled version is 3.55.0. |
| SQLite's locks, busy handler and recovery work across killed processes. | Tests | Yes |
| No `fsync` is retried on the same file, and `O_DIRECT` may be refused. | Code and tests | Yes; each retry writes a new file. |
| A damaged copy reads as wrong bytes. | Reasoning | **No**: finding 10. |

etcd leases are not used. The lease is a ledger record, and no safety property depends on it.

## Findings

No interleaving was found that drops a receipted update or publishes a wrong or second result. Each
finding is fixed, and each but 7 has a test that fails or hangs without the fix.

| | Fault | Effect | Fix |
|---|---|---|---|
| 1 | A ledger restored after a release lacks only unreceipted members. | The replicas refuse a second list, and no round ever ends. | A watermark of the whole list precedes the release. |
| 2 | A restored ledger lacks members of a published round. | They get the final `round_closed` until the certificate is adopted. | The schedule names the first intact round. Earlier logs refuse nobody. |
| 3 | Two stores hang. | Over 10 s count as intake, and a round under the floor aborts. | A save that takes 2 s stops the node's clock and lease. |
| 4 | Two stores fail. | Each retry of a checkpoint has a new name, and fills the third. | A retry reuses the name. |
| 5 | The leader alone is cut off from the enclave. | It reads no announcement but keeps the lease, which stops the clock. | It reads the ledger first. |
| 6 | All nodes restart on full stores. | Nobody leads, so nothing is deleted. | A node whose writes fail collects garbage too. |
| 7 | 100,000 devices are revoked. | Their scan takes 44 to 49 s of its 60 s timeout, and blocks the view. | Pages of small records double in size: 0.54 to 0.58 s. |
| 8 | etcd is restored with `--bump-revision`. | A running node can miss the restore. | Round numbers and the tick count must not go back either. |
| 9 | The spill disk is full. | The node stays ready, and a round under the floor aborts. | The failure counts as a fault, which extends the round. |
| 10 | A copy gives an I/O error. | No scrub rewrites it. | A scrub rewrites each copy that it cannot read. |
| 11 | Copies that nobody downloads decay. | Only an operator's scrub finds them. | The leader scrubs one result and one certificate a minute. |
| 12 | A store hangs while a listed watermark is superseded. | The finalizer waits for that store's timeout. | A second listing shows the deletion. |
| 13 | Receipt lookups alternate between two unfinished rounds. | Each forces a durable write. | The last watermark is remembered per round. |

The times of finding 7 are two scans each, of three local etcd members, in a development build on 32
shared cores at a load average near 80.

For finding 3, making the node unready was rejected: a slow disk would then turn phones away. For
finding 12, putting the count in the watermark's name would avoid reads, but needs a directory per write.

The first test of finding 5 passed without the fix, because in-memory calls finished at their first
poll and won a `select!` that real calls always lose. The fault injector now yields once per call.

## S3

Read for this section: the `PutObject`, `GetObject`, `DeleteObject` and `ListObjectsV2` texts of the API model in
botocore 1.45.14; the user guide's source (the repository awsdocs/amazon-s3-userguide as of June 2023, after which it was archived), in
the relevant parts of the pages named below; and `object_store` 0.14.2. Nothing ran against AWS. The tests use MinIO, and a scripted
server for the responses that MinIO does not give on demand.

| Assumption | Page | Holds |
|---|---|---|
| An acknowledged PUT is whole and durable, and every later read or listing shows it. | Welcome, DataDurability, `PutObject` | Yes |
| Concurrent PUTs of one key need no condition. | Welcome | Yes: the last wins, and a name fixes its content. |
| A failed PUT may have applied, and can be repeated. | ErrorBestPractices | Yes |
| 500 and 503 SlowDown are transient. | ErrorBestPractices, optimizing-performance | Yes; three retries with backoff. Each aggregator makes a few writes a second, against 3,500 per prefix. |
| A blob fits in one PUT. | upload-objects | Yes: 1 GiB against 5 GB. |
| Only `NoSuchKey` means an absent blob. | ErrorBestPractices, `GetObject`, DeleteMarker | Yes. The 403 for a missing key without `s3:ListBucket`, and for an archived object, counts as a failure. |
| A listing needs no order, and has pages of 1,000. | `ListObjectsV2` | Yes |
| A PUT with status 200 succeeded. | `PutObject` | Yes; `object_store` also requires an `ETag`. |
| A listing with status 200 is a listing. | `ListObjectsV2` | **No**: finding 14. |
| TLS makes a checksum unnecessary. | `PutObject` | **No**: finding 15. |
| Versioning only retains deleted checkpoints. | `DeleteObject`, troubleshooting-versioning | **No**: finding 16. |
| Every key is valid. | object-keys | **No**: finding 17. |
| Path-style requests work. | VirtualHosting, `GetObject` | Not for directory buckets. AWS has announced their end, and still serves them. |

| | Fault | Effect | Fix |
|---|---|---|---|
| 14 | Status 200 carries an error document or a proxy's page, or a truncated page has no token. | `object_store` returns an empty or partial listing. Without its watermarks, a restored ledger could publish a round that lacks receipted members. | Each page must have `IsTruncated`, and a token if that is true. A bad page is retried, and then fails the listing. |
| 15 | Content is corrupted beyond the end of TLS, such as in a proxy. | A bucket may hold the only copy of a checkpoint, and acknowledges it. A bucket with Object Lock retention refuses every PUT without a checksum. | Each PUT has a CRC-64/NVME, which `omit_checksum` turns off. SHA-256 was rejected for its CPU time. |
| 16 | The bucket has versioning. | Three aggregators' probes add 130,000 versions of one key a day, and S3 throttles at millions. | A warning, and the lifecycle rule in the manual. Not tested. |
| 17 | `key_prefix` is very long. | Probes succeed, while longer keys pass 1,024 bytes and fail. | A limit of 256 bytes. |

## Defects fixed later

| Defect | Fix | Rejected |
|---|---|---|
| While live records exceeded etcd's quota, every node defragmented every member at each retry. | A member is defragmented only if 5% of its file is free. Only the ledger starts this recovery, at most every 5 s. | A longer interval: it still blocks members for nothing, and slows a recovery that would work. |
| An aggregator that started on SQLite's full disk exited. | The ledger connects at the first call that can. The fault harness no longer waits for that start. | Retrying before the listener is bound: nothing would answer `/healthz`. |
| A store's probes and watermarks shared one queue with 128 checkpoints. With that many stalled uploads, a probe timed out. | Blobs of up to 64 KiB have their own limit. Whether this alone caused the five minutes of missed probes on separate machines is not known. | A higher limit: each transfer holds a thread and 6 MiB. |
| With an old ledger and lost stores, a node signed receipts until its first replica probe. | It surveys the replicas before it becomes ready, for at most 2 s. | Waiting without a limit, which makes intake depend on the enclave. |
| The leader read each missing announcement from the ledger two or three times. | It reads once. | |

## Remaining limits

- A restore is invisible to a running node if the revision was raised and another node has already
  recovered to the same or a later round. The watermarks still decide the outcome.
- A checkpoint has two copies, and one after the loss of a store, until the next repair pass.
- A node that starts with an old ledger and lost stores, and reaches fewer than three replicas, signs receipts for an old round until it does.
- A listing is not a snapshot. A watermark that is superseded during one can be missed together with its
  successor. Its writer then has a running view of the ledger, and exits if that goes back.
- etcd counts a partly filled page as used. A file of sparse pages at its quota needs `etcdctl defrag` or a higher quota.

## A full store was left out of listings

A test of cleaning up full stores timed out once, and then failed 36 of 96 runs under load. A listing did not wait for a backend whose last call had failed,
and every write to a full store fails. Its obsolete blobs were therefore invisible whenever it answered last, which the longest listing usually does.
A listing now skips only a backend that was slow. The same test then passed 96 of 96.
The fix does not reach an S3 backend that answers 507, whose retries make every failure slow: a mock kept 20 of 20 obsolete blobs. Counting only
timeouts as slow would make listings wait for a dead host every 5 s, during finalization too, so I left it.
