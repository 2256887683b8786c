# Flat resources in a soak

All runs were on 20 cores of a 32-core machine that other work kept at a load average of 60 to 140. A row of
four figures is the lower quartile of each quarter of a run, in MB.

## Problem

A [1,000-round soak](fault-testing.md#after-the-last-fixes) passed although the memory of a store (12, 16, 17, 19) and
of an etcd member (116, 143, 152, 158) rose in every quarter. A repeat of 700 rounds failed on the store, and showed two
more rising series: the launcher's memory and the ledger's file. No leak was found. Each series kept a peak.

## Store and launcher

In the repeat, the store went from 9.5 to 16.8 MB in one step, as its threads went from 32 to 49 and glibc's
arenas from 31 to 48. A direct load reproduces that in 40 s: TLS connections that each put, get, list and delete a
blob of up to 390 KB, 6 at once and 60 in every twentieth step. One run each:

| Allocator | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| Default | 5.8 | 15.6 | 16.5 | 19.4 |
| A fixed trim threshold of 128 KiB | 2.7 | 7.3 | 7.8 | 7.9 |
| One arena | 2.9 | 5.7 | 5.9 | 6.9 |
| Both | 2.4 | 5.9 | 7.5 | 7.5 |
| Default, in a second run with 280 steps instead of 160 | 5.6 | 23.0 | 24.5 | 24.9 |
| **One arena and `malloc_trim` every 10 s**, beside that run | 3.1 | 6.3 | 6.4 | 6.9 |

A fixed threshold also fixes the size above which a buffer is mapped anew, which would add page faults to
checkpoints (not measured). I expected the trim to be enough for the launcher. It was not: see the runs below.

With one arena the store still stepped from 5.9 to 7.5 MB, when a burst took it from 37 threads to 77. They
were all alive ten minutes later. Tokio wakes idle blocking threads in rotation, so under a few calls a second none
reaches its idle limit of 10 s. That limit is now 0.5 s. After a burst and 25 s of light load, a store had 17
more threads than at its start with the old limit, and 5 with the new.

## etcd

A member holds the Raft entries since its last snapshot, and 5,000 before it. The soak writes 25 to 60 entries
and 380 KB a round, so `snapshot-count: 5000` gave a sawtooth with a period of up to 200 rounds. A direct load on one
member ran 3,000 such rounds of 28 entries, with a compaction after each:

| `snapshot-count` | Floors of each 250 rounds after the first, MB | Range, MB |
|---|---|---|
| 5,000 | 184 to 210 | 169 to 297 |
| **250** | 157 to 165, without a trend | 150 to 171 |

etcd 3.4 has no setting for the other 5,000. So its memory follows the bytes per entry: a loaded machine commits
fewer, larger batches, and the soak's figure moves with the load.

## Ledger

etcd's file never shrinks, so it records the longest time between two compactions. That reached 108 s, because the
leader compacted in the same pass as it repaired the stores. The first long gap that I traced began as a store was
emptied. Compaction, repair and the relay of the last outcome now repeat independently.

## Runs

| Series | Before, 700 rounds | Trim, store's arena, `snapshot-count`; 1,000 rounds | Also launcher's arena, compaction; 440 rounds |
|---|---|---|---|
| Store memory | 8.9, 9.7, 9.9, 18.1 | 4.5, 5.4, 5.4, 7.4 | 3.5, 4.5, 5.5, 5.7 |
| Launcher memory | 5.9, 6.7, 7.3, 7.9 | 5.0, 6.4, 7.5, 8.1 | 3.3, 3.7, 3.8, 4.0 |
| etcd memory | 108, 301, 260, 300 | 136, 218, 276, 206 | 73, 131, 150, 112 |
| Aggregator memory | 96, 105, 108, 109 | 88, 103, 106, 106 | 73, 100, 106, 96 |
| Ledger | 3.3, 8.8, 8.8, 13.3 | 5.9, 10.1, 11.7, 11.8 | 1.9, 2.8, 2.8, 2.9 |

All 2,140 sums were exact, with no abort, under 677 faults. None of these runs had the shorter idle limit.

Commit 2a98364, which has it, passed 1,000 rounds under 292 faults with the stricter check: exact sums and no abort. Other jobs loaded the host unevenly.

| Series | MB in each quarter |
|---|---|
| Store memory | 4.1, 4.8, 4.9, 4.9 |
| Launcher memory | 3.5, 4.3, 4.4, 4.4 |
| etcd memory | 100, 101, 99, 105 |
| Aggregator memory | 85, 96, 96, 103 |
| Ledger | 2.3, 2.4, 2.5, 2.5 |
| A store's disk | 7.5 throughout |

## The check

A limit of 5% instead of 10% would catch the first soak, but the aggregator's floors differ by that much without a
trend. So memory now also fails if it rises by 3% and 256 KiB in two consecutive quarters. That rejects the first
soak's store and etcd member, and the launcher in the first two columns above. Load on the machine that rises through
the whole run can trigger it too.
