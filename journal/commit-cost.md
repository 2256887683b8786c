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
