# The fixed cost of a commit

## Problem

Fifty small tasks make hundreds of commits a second, of one to five uploads each. A profile put a commit at 21 ms of CPU across all servers, against a limit of about 2.5 ms. That limit
counts 16 synced writes of 0.16 ms. Reading the code gave this count for one commit of a created task, with six replicas:

| Step | Before | Now |
|---|---|---|
| Checkpoint and batch file, two copies each | 4 writes, each with 7 syncs, 5 `mkdir` calls and a memory mapping | 4 writes, each with 3 syncs and 1 `mkdir` |
| Check for a restore | 2 listings | The same |
| Deletions | 2 at once, and 2 after the outcome | The same |
| Append | 1 transaction, and 1 event at each node | The same |
| Watermark | 6 signatures and 6 calls. Each call seals the records of all tasks, and stores them with 3 syncs. | 1 signature. The 6 calls are shared by all tasks, at most 17 times a second. |
| Coverage record | 1 transaction, and 1 event at each node | Shared likewise |
| Check of the ledger's generation | 6 statuses of all tasks, every 4 s for each task | The statuses of the periodic probes |

## Watermarks

| Option | Verdict |
|---|---|
| Each launcher waits a moment before it stores | It saves syncs, but no call and no sealing. |
| Each task's leader groups the swaps of its tasks | Ten nodes that lead five tasks each would rarely have two swaps at once. The cost still grows with the commits. |
| The node that committed writes the watermark, and no coverage record | It saves a transaction, and keeps the six stores. Other nodes need the record for lookups. |
| **The first task's leader writes for every task, in common passes** | Chosen. The cost is constant at any number of commits. |

A pass starts at once after a quiet time, and otherwise 2 ms for each further task after the previous one, up to 60 ms. That replaces an interval of up to 200 ms for each task, so receipts are no slower.
A deployment with one task behaves as before.

**Safety.** Who writes a watermark [never mattered](leader-watermarks.md): a coverage record states what a quorum has held, and each task's publisher still counts its own replies in one log epoch.

- `SwapWatermarks` runs the function of `SwapWatermark` for each swap, with that swap's own epoch, mark and expected value. The reply leaves after one store, which has them all.
- A grouped transaction has the conditions of each part. After a conflict it has had no effect, and each part is sent alone. Appends are not grouped, so no two records of a log share a version.
- A request that its caller has abandoned is dropped from the pending group. One that was sent may apply late, as before.
- The check of the generation accepts statuses that were requested up to 2 s earlier, and counts its 4 s from that earlier time. So no check outlives its evidence by more than before.

If the first task's leader does not cover a task, that task's own leader starts after 0.3 s, and the other nodes later, as before.

## Stores

A write synchronized every directory on its path, because another process may have created one and not synchronized it yet. A created task's path has six.

| Option | Verdict |
|---|---|
| Remember the paths | Wrong: an empty directory is removed and created again, perhaps by another process. |
| Keep the directories open | The volume could not be unmounted. |
| One directory for all attempts of a round | A new stored format. |
| **Remember each path with its inode number and birth time** | Chosen. |

**Safety.** A directory enters the cache only after all its ancestors were synchronized. It stays reachable while it exists, since no call renames a directory or removes one that is not empty. A successor at its path has another identity:
birth times are coarse, so only a directory that is 2 s old is cached. Without birth times nothing is. The file, its directory and the directory with that one's entry are always synchronized.

A blob under 256 KiB is now read whole and written by one call on a thread. Before, it had a mapping of its own and woke that thread twice. A read of up to 64 KiB takes one such call instead of three.

## A lost zone

A store was tried last for 5 s after a slow call. A store that answers no packet fails its health check only every 12 s, so it returned to the first rank every 5 s, and each commit that then chose it waited for the hedge delay.
It now stays last until it has answered some call. The order is only a preference, so it changes no guarantee.

Each task's check of the replicas ends once enough of them have answered. The request to a slower replica was shared, but it ran inside its first caller, so each caller that stopped waiting made the next one send it again.
A shared call now runs once, on a task of its own. A replica that has failed a probe is asked a fifth as often, which with 50 tasks is four times a second. Watermarks are not delayed by that, and a deployment with one task has no such interval.

## Reads of the position

Each small upload waits for a read of the ledger's position. One task makes at most 20 a second on a node, but 50 tasks could make 100. They now make at most 25. Each read still starts after the request that it serves,
so this costs only time: about 15 ms more before the body of a small upload, and before each answer that must be current.

## Measurements

Four aggregators, six replicas, three stores and three etcd members ran with TLS on seven or eight hardware threads of a host with a load average of 80 to 300. Fifty tasks of 1,000 to 20,000 values took about 140 uploads
a second at all nodes, so a commit had 1.2 uploads. The builds alternated three times, for 10 s each. Equal runs differ by 10 to 20%, so the counts say more than the times. These rounds were too small to publish a sum.

| Build | Transactions a commit | Launchers, ms an upload | Stores | etcd | Aggregators | Verdict p50, s | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0f3c66ad | 2.1-2.2 | 2.7-3.6 | 3.3-3.9 | 3.0-3.8 | 11.3-12.5 | 0.50-1.36 | 0.81-2.75 |
| With the [cached verifications](idle-tasks.md) | 2.1 | 2.8-3.3 | 3.3-4.2 | 3.2-3.9 | 10.4-12.1 | 0.57-0.95 | 0.95-1.86 |
| Also the common passes, the stores' changes and fewer wakeups | 1.2-1.3 | 1.6-1.7 | 3.1-3.6 | 3.1-3.7 | 10.1-11.2 | 0.48-0.58 | 0.74-0.96 |

The launchers' gain is that of the passes, since nothing else touched them. **The stores' gain is within the noise** on this disk, whose syncs are nearly free; in their profile, creating the file fell from 19% to 6%.
**etcd's time did not follow its transactions**, which was my wrong guess: it also served 180 to 200 reads a second. With the limit on those it served 110 to 140, and took 2.4 to 3.1 ms an upload in five intervals of two runs.
That build had other changes too, among them one congestion probe for all tasks.

For a zone's loss, one store, one etcd member and two replicas were paused, and 22 s were measured from 6 s later:

| Build (runs) | Commits that waited 240 ms or more for the stores | Sockets of all aggregators to the store | To each replica |
|---|--:|--:|--:|
| 0f3c66ad (1) | 340 of 2,487 | 135 | 345 |
| With the store's rank and the passes (1) | 6 of 2,503 | 61 | 298 |
| Also with shared calls that run once (2) | 20 and 62 of about 2,700, beside builds on the same disk | 56-57 | 121-129 |

`GOMAXPROCS=1` for etcd changed its time by less than the noise, in one run.

## What stands in the way

- A commit is still ten requests to the stores, of about 0.3 ms each there and half that at the aggregator. One blob for the checkpoint and the batches, without a directory of its own, would halve them, and is a new stored format.
- An append is still one transaction, with an event at every node. A node appends 10 to 30 times a second, so grouping them would add delay and rarely find two.
- A single task gains only the stores' changes. Nothing here was measured with 2,000,000 values, where a store's time is the decryption and the hash of each byte.
