# The etcd client

## Problem

`cargo install` must work without `protoc`, a lost member must cost little of a 5 s budget for
receipts, and a transaction must never apply twice.

## Library

| Option | Result |
|---|---|
| `etcd-client` | Needs `protoc` at build time. |
| etcd's `.proto` files compiled with `protox` | Builds, but adds foreign files and a build script for five methods. |
| etcd's JSON gateway | Base64 adds a third to every batch. Not measured. |
| Messages declared with `prost` derives, over a `tonic` channel | About 200 lines. **Chosen.** |

## Failover

A killed member resets its connections. A paused or isolated one is silent, and a proposal that was
forwarded to a lost leader is dropped, which etcd reports only at its own timeout of several seconds.

Two options were rejected on paper. A short timeout aborts a slow but healthy commit or a 20 MB page.
Hedging the request itself is forbidden for a transaction, and multiplies large reads. Instead, small
linearizable reads probe the members while a request is pending. The request is abandoned if another
member answers while its own does not, or if the Raft term changes.

Three members of 3.4.23 on one 32-vCPU AMD EPYC guest, default election timeout, `--pre-vote`, two
clients appending. Each row is 14 consecutive losses of the leader. The election was timed from the
members' metrics, polled every 20 ms.

| Leader | Election, s | Added by the first version, s | Added now, s |
|---|---:|---:|---:|
| Killed | 1.0 to 1.9 | 0.01 to 0.08 | 0.01 to 0.08 |
| Paused | 1.0 to 1.9 | 0.05 to 0.74 | 0.03 to 0.11 |
| Cut off from its peers | 1.0 to 3.3 | 0.25 to 0.62 | 0.01 to 0.14 |

The first version gave the previous member a second probe whenever another won the race, so that a
stall of the whole machine would not abandon a commit. It now does so only within one term.

Outages above 3 s looked like the client's 3 s probe timeout. That guess was wrong: the election
itself took that long. It did so when the previous leader had only just rejoined.

Leaving a paused or isolated follower takes 0.66 s. The test for it restricts the endpoints to the
followers, because the leader answers probes first and so is usually the selected member.

### A slow member is not a failed one

On a loaded machine the conformance suite failed with "the member stopped responding, or the leader changed", which read like an
election. With the two causes reported apart, the one failure seen was the first: the member had lost both probes.

| Limit of the second probe | Failures, with ten copies of the suite at once on one core |
|---|---|
| 250 ms | 6 of 10, and 5 of 10 |
| 20 times the winner's latency, from 250 ms to 2 s | 1 of 10 |

Leaving a paused follower of a fast cluster still takes 0.66 s. No limit can tell every slow member from a paused one, and callers
handle an unknown outcome. So the suite, which expects none, now gives each handle one member.

## What etcd's source showed

- A transaction with conditions but no operations counts as serializable, and is answered from the
  member's own state. An isolated leader returned success. The client adds one linearizable read;
  `isolated_member_gives_no_stale_answer` fails without it.
- A transaction can apply and still return "database space exceeded". That error is therefore an
  unknown outcome like any other.
- The quota applies to the file's size, not to the pages in use. Compaction alone keeps the size
  flat, but cannot end an alarm; each member must be defragmented. No round ends while commits fail,
  so the failed commit starts that recovery itself.
- A key that is put cannot be put or deleted again in the same transaction. All ledgers enforce this,
  so that code tested on SQLite also runs on etcd.

## Cost

One client on the same machine, mutual TLS for etcd, single runs.

| Records | Ledger | Commit p50, ms | Commit p99, ms | Scan of all, ms |
|---|---|---:|---:|---:|
| 1,000 of 25 KB | etcd | 4.0 | 16 | 235 |
| | SQLite | 0.5 | 8 | 32 |
| 250 of 600 KB | etcd | 12 | 40 | 864 |
| | SQLite | 2.4 | 27 | 173 |
