# Events that etcd skips

## Problem

The view counts as current once its watch has delivered the latest commit id. That assumes that a watch has no gaps.
Older etcd releases, among them Debian 12's 3.4.23, break the assumption (<https://github.com/etcd-io/etcd/issues/17529>): if a slow
watch is compacted while its queue of 128 responses is full, the member drops the notice and continues at the current revision.
An aggregator that is paused or behind a saturated link for two maintenance runs can meet that. Its view would then lack
batches, and count as current and, after the close, as complete.

A test with real members stops reading a watch, compacts, and then reads one large commit every 300 ms. In three of three runs,
commit 200 followed commit 138 without an error. Two earlier versions of the test passed: their first read freed two slots of
the queue, and the second slot took the notice.

## Options

| Option | Why not, or why |
|---|---|
| Require a fixed etcd release | Distributions ship older ones. |
| Store the previous id in each commit | A writer would have to know it, so all commits would conflict. |
| Check each process's batch indices in the log | It misses a process's last batches, and every record of the head. |
| **Check etcd's count of the puts of the id's key** | Every event carries it, so it costs no request. |

A gap ends the watch like a compaction, and the view continues from a snapshot. A commit without a put does not write the id, so
its loss is not detected. The only such commit deletes expired refusals, which the view does not hold.

## Omitted deletions

The count does not show a second fault (etcd issue 18089). If the next revision of a slow watch is exactly the one to which etcd
compacts, the watch gets that commit's puts without its deletions. After an outcome the view then kept the deleted lease of the finalizer,
every write of the lease conflicted, and a lone aggregator never finalized again. A test with real members reproduced the omission at its first run.

| Option | Why not, or why |
|---|---|
| Ignore a lease that is older than the outcome | It repairs one record. A forgotten node's record would still delay every close. |
| Never compact to a revision with deletions | Another task or an operator can compact the same cluster. |
| Count the deletions in the commit id | The writer does not know how many keys a prefix has. |
| **Flag such commits in the id, and check that the revision before them still exists** | One read per node and round. A compaction ends the watch, and the view continues from a snapshot. |
