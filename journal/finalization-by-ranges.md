# Adding checkpoints by ranges

## Problem

The finalizer read one checkpoint for each process. At 128 aggregators that is 2 GB through one link of 350 MB/s, and the result is due 3 s after the deadline.

## Options

- **Whole:** the finalizer reads every checkpoint.
- **Tree:** nodes add groups of checkpoints and store each partial sum, in two or three levels.
- **Ranges:** each of `r` nodes adds one `r`-th of every checkpoint. The finalizer reads the `r` sums, which together are one checkpoint.

`cargo bench -p onesum-storage --bench addition` runs the transfers of all three through the real checkpoint store, in virtual time. Each machine has one link
of 350 MB/s for both directions, a request takes 5 ms and a handover through the ledger 20 ms. A checkpoint has 16 MB. It is a model: it
has no CPU time, no disks and no uploads of the next round. Times are in ms, and repeat exactly.

| Nodes | Stores | Whole | Tree, 2 levels | 3 levels | Ranges, 1 per 8 checkpoints | **1 per 4** | 1 per 2 |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 13 | 3 | 750 | 626 | 860 | 417 | 298 | 303 |
| 13 | 5 | 750 | 579 | 751 | 402 | 261 | 279 |
| 48 | 12 | 3,164 | 998 | 1,066 | 456 | 328 | 300 |
| 128 | 16 | 8,547 | 1,581 | 1,449 | 548 | 548 | 545 |
| 128 | 32 | 8,547 | 1,495 | 1,185 | 450 | 385 | 382 |

The floor at 128 nodes and 16 stores is 366 ms, for the stores' links. A tree pays a whole checkpoint, twice written and once read, at each level.
The whole read is slower than its 5.9 s of bytes, because eight reads that share a link each outlast the hedge delay and are repeated.

## Choice

Ranges, one for every four checkpoints and at most 32. With up to four checkpoints the finalizer reads them whole, as before.

- **No timeout.** The finalizer adds each range itself, one at a time, until that range's sum appears. A lost worker thus costs one range's time, and
  if all are lost, the addition takes as long as it did. The workers are the nodes that committed last, so they were alive a moment ago.
- **No digest for a range.** BLAKE3's subtrees could give one, but its 1 KiB chunks do not align with the tiles. The total is checked against the
  commitments before the release anyway. If it is wrong or unreadable, the one second computation reads whole checkpoints with their digests. A corrupt copy
  therefore costs seconds at 128 nodes, and no round.

## Work that grows with the members

With 284,000 members of 20,000 values on separate machines, finalization took 1.0 s at 3 aggregators and 2.7 s at 128, in single runs, although the sums were tiny.
Two costs are visible in the code. Both changes follow from counts, and neither was timed by itself.

| Cost | Change |
|---|---|
| The 77 MB member list went to all stores of the archive at once, through one link: 231 MB for three, and 385 MB for five | A large blob goes to a majority first: 154 and 231 MB before the outcome |
| The outcome's transaction deleted the round's log. With 128 nodes that is about 20,000 keys, and every watcher got all those events with the outcome. | Maintenance deletes the log right after the outcome |

Not built: each of several nodes could write one copy of the list, since all hold it. That would leave 77 MB for each link.

## One lease

Finalizing, fetching announcements and maintaining the stores each had their own rule for who does it. They now share one: the leader holds every duty, and a
node takes one over when its record has not been renewed for 3 to 4 s. Before, a leader that was cut off from the replicas made every node fetch announcements,
and full stores made every node run maintenance.

The leader's own lease stays in the clock record. Its renewal is the write that counts the round's time, and how it expired is a fact of the deadline: whether one
node was lost, or all restarted. As a fourth duty it would have shared only the name.

## A paused process on SQLite

A process that is stopped inside a commit holds SQLite's write lock, and the others' commits fail until it resumes or dies. That was left as it is.

| Option | Why not |
|---|---|
| Break the lock after a timeout | The lock is the kernel's. A holder that resumed without it would write into the log that another has extended. |
| Kill the holder | The confinement denies signals to other processes, and an operator's `SIGSTOP` would become a crash |
| Commit in a child process | Stopping the process group or the container stops the child too |
| One server process owns the file | Pausing that one stalls all. It is etcd with one member. |

Nothing is lost meanwhile, and the round's clock stops. A deployment that must tolerate a paused process uses the cluster backend.
