# Deleting a finished round's log

## Problem

With 128 nodes on separate machines, a round left about 20,000 batches in etcd, which one commit deleted after the outcome. All three members
then used 2.3 to 3.0 cores for 45 s while they sent almost nothing, and the next round's receipts had a p99 of 18.9 s.

## Cause

The first guesses were the events themselves, the compaction, and the check for omitted deletions. A test with three members of etcd 3.4.23 and 128 watches
ruled them out: 24,000 deletions took 1.9 CPU-seconds, and their compaction 0.6. With 30,000 the cost was 250 times as high.

The watches requested fragments. etcd splits only a response of about 2 MB or more, and then takes time quadratic in its events, once for each watch.
The real deletion was about 1.5 MB. But the members' counters show 171 new watches in the 5 s after it: nodes had taken the delay for a stall.
A reopened watch gets the deletion and all later batches in one response, which presumably crossed the limit.

## Options

One run each, on a loaded 32-vCPU AMD EPYC guest, with 30,000 keys and 128 watches.

| | etcd CPU, s | Lag of the last watch, s | Slowest other call, s |
|---|---:|---:|---:|
| One commit, with fragments | 467 | 30.6 | 0.64 |
| One commit, without | 2.2 | 1.5 | 1.19 |
| **100 keys a commit, 100 ms apart, without** | 10.3, over 37 s | 0.0 | 0.12 |

Small commits cost more CPU time in all, but delay nobody. Dropping the fragments protects the remaining large deletions: the rest of a round whose
successor ends first, and the start of an epoch. A watch also counts as stalled only after 1 s instead of 0.25 s.

Not built: a watch for each round, which a node would end before the deletion. The commit id orders one watch, not several.

Compaction stays one request. It took 0.6 to 0.7 CPU-seconds in all runs. Defragmentation happens only after the quota is exhausted, when commits fail anyway.
