# Evicting slow uploads

## Problem

One byte every few seconds held a staging slot for a whole round ([finding 12](cryptography-review.md)). So while uploads are refused,
one whose mean rate would take over two rounds is evicted, and its device is suspended for a quarter of a round.

The first version, 8814033, had four defects. Each was found by reading, and reproduced in the aggregator's `tests/eviction.rs`.
None lost or corrupted a receipted upload.

| Defect | Change |
|---|---|
| A new entry inherited the age of the one that it replaced, but not its bytes. A phone whose app restarted 30 s into an upload was evicted and suspended at the next refusal. | It inherits both. |
| On a full node, a new entry asked for a slot while the replaced request still held one. It was refused and the age was forgotten. An honest phone lost its slot, and a trickling one could reset its age at will. | The new entry takes over the slot. |
| A suspended device was refused even by an idle node. A link that drops for 5 s after the first bytes is enough for a suspension, which lasts 45 s of a 180 s round. | It is admitted if half of the slots stay free. |
| A sweep could remove an upload just before its request registered. Nothing ended that request afterwards, not even the close of the round. | A request registers under the map's lock. |

## Options

These were judged by reasoning, and not run under load.

| Option | Why not |
|---|---|
| Suspend only while others are refused | An eviction frees slots and so ends the refusals. The evicted devices would take every slot back a second later. |
| Do not suspend a device that was silent | A trickling device would go silent instead, and return at once. |
| One rule of minimum progress in place of the mean rate and the idle timeout | The mean rate alone lets a phone that vanished at 90% keep its slot until the close. A short window alone evicts a phone for one bad stretch of its link. |

## Choice

Both rules stay. An upload and a suspension are two states of one map entry, under one lock.

On a node that stays over half full, a phone that stalls for its first 5 s still waits out its suspension or goes to another node.
The rate is judged against the node's configured round duration, not against an extended round.

## The mean rate was not enough

A phone that sent half of its body and then a byte a second had a good mean rate for a whole round. One that restarted at byte 0 was never idle.
So the mean rate and the short idle timeout are now one rule: the lag behind a minimum rate, which new bytes reduce but never below zero.
A bad stretch of under 5 s costs nothing. Repeated bytes count after the first restart only, so an app that restarts once keeps its slot,
which it did not before. The price is that a phone that is silent for 5 s at a full node is now suspended there too.

Each request also started its own validation query. The query now belongs to the staged upload. A complete body stays known until its verdict,
and a lookup reports it as one byte short, so clients of 0.2.0 should also attach to it with one byte.

| One aggregator, on a loaded host | d969c7a | Now |
|---|---|---|
| 240 phones stall at 50% on 199 slots: honest receipts in 30 s, one run | 0 of 70 | 70 of 70, after 5.7 s (at most 10.5) |
| They restart at 88% once a second, one run | 0 of 70 | 70 of 70, after 5.4 s (at most 9.2) |
| 10 phones resume at 90% for 8 s, with 2,000,000 values: enclave CPU, s | 6.2, 6.1, 4.7 | 0.09, 0.15, 0.11 |
| Queries for an entry that resumes 50 times | 51 | At most one to each replica |

## A third of the phones

`scenarios/misbehaving.toml` has 10% each of phones that stall, restart, resume or send a wrong hash. It showed two defects. Nothing was
evicted until an honest phone had been refused. And a suspension of a quarter of a round on each of three nodes let a device hold a slot
on some node nearly all the time. Now slots are contended once under an eighth is free, and a suspension lasts for the round unless a quarter stays free.
The two changes were measured only together.

One 180 s round each, with about 2,300 on-time honest phones, at a load average of 80 to 160. A default deployment on a 128 GB host has about
0.29 slots for each phone of a round, by its memory budget and spill space.

| Slots per phone | With a receipt: before; now | Wait for admission, p99 (maximum), s: before; now | Last byte to receipt, p99, s: before; now |
|---|---|---|---|
| 0.29 | 99.95%; 99.95% | 0.08 (6.1); 0 (0.6) | 0.73; 1.75 |
| 0.18 | 99.65%; 100% | 10.4 (26.9); 0.02 (1.5) | 1.13; 1.31 |
| 0.12 | 80.8%; **89.9%** | 60 (110); **42 (67)** | 0.94; 1.41 |

At 0.12 the service still fails. A node cannot tell a misbehaving phone from an honest one until it stalls, and nodes share no suspensions,
so each such phone holds a slot for about 20 s on each of the three. That alone nearly fills them. Sharing suspensions would cost ledger traffic,
and was not built.

The price is paid by an honest phone that is silent for 5 s at a nearly full node. It must go to another, or wait until a quarter of the slots is free.

Two later rounds at 0.29, at a load average over 200, gave receipts to **99.47% and 99.78%**, with a p99 of **3.05** and 1.63 s. The p99 of the wait
for admission was zero in both.
A third round of that build, at a similar load, gave 99.95% and 1.00 s. Its one miss was due about half a second before the last phone
that got a receipt, and was told `round_closed`. So a starved host probably explains the others, but they were not traced, and no round ran on an idle host.

Two more rounds at 0.29, with the admission rule of 08bc8cc and a load average of 30 to 90, gave receipts to all 2,298 and all 2,320 on-time honest phones,
with a p99 of 0.69 and 0.73 s. No phone waited over 3 ms for admission, and the generator's lag was at most 0.3 s.
