# Queries beside a replica's disk, and hedges at many aggregators

## The disk

Each watermark is a store with three syncs, and the launcher made it on the one thread that also relays queries. About two queries passed
per store. An outside check found that four slow disks at once, as on one host or one disk type, starved validation and aborted rounds.

The launcher now takes the state at once, stores it on another thread, and holds every reply but a validation reply until that state or a
later one is durable. The host could always lie about a store, so nothing more is trusted. Requests that wait together share a store.

1,200 phones with 2,000 values in a 15 s round, on three aggregators, with a delay in each sync of the launchers only. Development builds on
a heavily loaded host; the median and range of three alternating runs.

| Delay of a sync | Receipt p99 before, s | After, s | Phones with a receipt before | After |
|---|---|---|---|---|
| 50 ms | 9.2 (8.5-9.6) | 1.04 (0.91-1.16) | 100% | 100% |
| 200 ms | 26 (26-28) | 3.0 (2.7-3.4) | 38 to 41%; the round aborted | 100% |

The deadline to result did not change much (1.5 to 1.2 s, and 5.1 to 4.4 s): a decision is a chain of stores that nothing can share.

## Hedges

A query was hedged for free to any replica at which this aggregator had nothing in flight, and each aggregator started with 32 more hedges.
With many aggregators that is nearly every replica, however busy. A hedge is now free only if that replica's last reply was fast, and an
aggregator starts with one. In virtual time, with 50 aggregators, four replicas that take 50 ms a query, and 1,000 queries:

| | Calls | Duration against an even spread |
|---|---:|---:|
| Before | 3,885 | 3.87 |
| An unknown reply time counts as fast | not counted | 1.48 |
| It counts as slow, and a cancelled call records its age | 1,241 | 1.33 |
| A cancelled call counts as slow too (kept) | 1,255 | not measured |

I expected under 1,200 calls, since the credits allow 150 hedges, and guessed that cancelled calls caused the excess. They did not. The last
rule stayed because it is the simplest. All 50 aggregators of this test start at one replica, so others probably are idle at first.
