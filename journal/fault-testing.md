# Fault testing

All runs were on one 32-core AMD EPYC that other work kept at a load average of 60 to 190.

## Problem

The crash-point tests fail one call at a time, in one process. They cannot show what real processes, etcd
elections and clients with backoff do together, and their assertions come from the code's author.

## Choices

- **A checker of evidence, not of linearizability.** A round has one certified outcome and list, so every
  reply can be held against those in linear time, in any order. Shards then need no common clock. The one
  check that uses time, a lookup that finds no receipt after one was given, compares times of one process.
- **Observers beside the phones.** A client fails over from a node that serves a wrong list, so phones alone
  would pass such a service. A test shows that.
- **The hostile observer waits until three replicas hold a decision.** Asking earlier can split the votes and
  halt the task, which the threat model concedes. Waiting also makes every double vote a violation.
- **Partitions hold bytes instead of closing connections,** so that requests time out and then apply. etcd
  members share each peer's proxy and use TLS, so a member's outgoing connections are found through `/proc`.
  The logs confirm that an isolated leader steps down and the others elect a new one.
- **`RLIMIT_FSIZE` for a full disk,** because tmpfs needs root. It has one artefact, below.
- **No sabotage switches.** The defective services of the tests are a proxy with the receipt key, and two
  replicas restored at once.

## Defects found in the service

**1. A fault just before the deadline aborted the round.** In 40 rounds of 2 s, 6 aborted. Most had a generator
lag of 0.4 to 0.8 s, but in one the disks of two stores were full for 2.9 s: the round closed with 1 member
and refused 1,361 phones. A node became unready only after 2 s of failures, and nobody noticed the loss of a
follower at all. The same window exists at any round length.

| Option | Verdict |
|---|---|
| Extend every round under the floor | Dropouts would then stall a round |
| Extend when over half of the floor has joined | The same, and it misses the case above |
| Shorten the 2 s | An etcd election would make nodes unready, and a dead follower still says nothing |
| Each node confirms each deadline, and silence is a fault | Chosen. One small write per node and round |

One more duration was also too short for short rounds, since a client waits up to 4 s between attempts and 9 s
for a silent node. An interrupted round now stays open under the floor for at least 10 s. With both changes
(not measured separately) and a release build, the same phones gave 379 rounds without an abort.

**2. The aggregator's memory climbed for hundreds of rounds.** With 100 values and 1,400 phones a round, its
anonymous memory had floors of 225, 463, 534 and 547 MB in the quarters of 581 rounds. The first guess was a
leak. But it was spread over dozens of glibc arenas of 14 to 24 MB, each keeping the peak of some burst of
connections, and with `MALLOC_ARENA_MAX=2` it was 106 MB at round 56. Fewer arenas would put lock contention
on the ingest path (not measured), so the aggregator calls `malloc_trim` every 10 s instead. At round 140
it then held 86 to 108 MB, against 540 MB at round 156 without.

**3. A client that read old rounds one at a time got 503.** The cache of old files evicts lazily, and a file
awaiting eviction kept its permit. The final fetch of all results showed it.

**4. A replica could not start on a full disk,** because it failed to write its pid file. Confirmed on a full
tmpfs.

## Defects found in the harness

- A replica "exited by itself" even after the fourth fix. `RLIMIT_FSIZE` also fails the launcher's copy of the
  binary into a memfd, which a full disk does not. The limit now waits for the start.
- With `max_clients` reached, the hostile observer could add no device, asked for the first set's key, and the
  checker called that a second release. It now offers its own set, and the checker compares the sets.
- Two of 581 soak rounds aborted with no member. Emptying a store had blocked the task that starts the phones
  for over 2 s. The harness now has its own thread.
- Twenty omitted receipts filled the list of violations and hid another kind. The limit is now per kind.

## Runs

`scenarios/faults-cluster.toml`, each with the fixes made until then. Two more runs of 50 rounds on the local backend
failed, only on the replica's exit above, and one was stopped at the checker's false report.

| Seed | Overrides | Rounds | Faults |
|---|---|---|---|
| 11 | none | 50 | 87 |
| 13 | 4 at once, gaps to 2 s | 50 | 191 |
| 15 | 3 at once, TLS, 2 aggregators, `max_clients` 1,500, 80% at the deadline | 50 | 107 |
| 12 | local backend, 3 at once | 50 | 113 |
| 21 | 3 at once, 70% at the deadline | 50 | 118 |
| 31 | 3 at once | 50 | 137 |
| 32 | 3 at once, 60,000 values, 15 s rounds, 150 MB of staging memory | 12 | 51 |

All 312 sums were exact, with no abort and no violation, over 2.3 million requests, 650,000 receipts, 27,700
final refusals and 893 requests for a second vote.

In the 581-round soak, file descriptors, the ledger (3.1 to 3.4 MB), the stores (7.5 to 7.7 MB) and the replica's memory
were flat. etcd's memory is a sawtooth of 150 to 390 MB that falls about every 200 rounds, so a soak much shorter than
1,000 rounds reports it as growth.

## After the last fixes

Seeds 901 to 903 on the cluster backend and 904 on the local one ran 50 rounds each at commit 4e9715d, under 345
faults. All 200 sums were exact, with no abort and no violation, over 1.3 million requests and 554 requests for a
second vote.

The 1,000-round soak ran on a slightly earlier build, with the heap fix and before the clock kept its estimate across
a change of leader. It passed under 295 faults, with 1,000 exact sums. The lower quartile of each quarter:

| Series | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| Aggregator memory, MB | 73 | 85 | 82 | 90 |
| Replica memory, MB | 1.4 | 1.3 | 1.3 | 1.2 |
| Store memory, MB | 12 | 16 | 17 | 19 |
| etcd memory, MB | 116 | 143 | 152 | 158 |
| Aggregator file descriptors | 55 | 53 | 56 | 62 |
| Ledger, MB | 2.8 | 3.9 | 4.5 | 4.6 |
| Blobs other than certificates, MB | 7.5 | 7.5 | 7.5 | 7.5 |

The store's and etcd's memory are inside the soak's limit but still rising.
[The soak's journal](soak.md) has the causes.

## With admission, claims and bursts

Reading the changes found one defect. A node that refused uploads as `overloaded` still confirmed the deadline, so a
round could end under the floor with no extension. Full staging always had that gap, and the ingress limit widened
it: a limit outlasts the slow commits that set it by up to a minute, into the next round.

| Option | Verdict |
|---|---|
| Report each refusal as a fault | The report is a write of the clock, so the leader would change at every poll, and endless refusals would hold a round open. Not built |
| Withhold the confirmation | Chosen. It costs no write, and extends a round once |

Release builds then ran `scenarios/faults-cluster.toml`, six runs at once on 32 cores. The second set followed
a range check of the key sum and some renames.

| Overrides | Rounds each | Seeds at 2816973 | Faults | Seeds at 9d95e8f | Faults |
|---|---|---|---|---|---|
| none | 50 | 7101, 7102 | 184 | 7201, 7202 | 170 |
| local backend | 50 | 7103, 7104 | 155 | 7203, 7204 | 158 |
| `duplicate_share` 0.5 | 50 | 7105 | 89 | 7205 | 83 |
| 250,000 values, 2,400 phones, 15 s rounds, TLS, 1 GB each of staging memory and spill | 20 | 7106 | 68 | 7206 | 69 |

All 540 sums were exact, with no abort and no violation, over 4 million requests. Samples of the metrics showed void
batches, which start the claims, and up to 1,677 `overloaded` replies of one process in the largest run. None of 310
samples of seed 7206 showed a lasting ingress limit, so these runs say nothing about one.

A deployment of 9c3cf9d was also upgraded to 2816973 on each backend, under load with 20% duplicates and with published
rounds and an open one. One new aggregator ran beside two old ones for over a round, and then the other nodes and the enclave
binary followed. All 16 rounds with phones had exact sums and kept every receipt, and the new build audited the whole chain.

Two nodes can defer the same device to each other after a void batch, since a claim still names the devices that it
deferred. That ends after 1 s, so it can cost such a device the deadline but no receipt. It was left as it is.

Commit 8814033, with 1 MiB bursts and the eviction of slow uploads, ran seeds 7301 and 7302 on the cluster backend and 7303 and 7304
on the local one: 200 rounds under 337 faults, with exact sums, no violation and no abort.
