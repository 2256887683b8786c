# Resident staging

## Problem

At full size, a first round's receipts had a p99 of about 4 s, and the second round's under 1 s. Touching 14 MB of fresh memory took
49 to 56 ms in a Zen 4 guest, against under 1 ms for pages that were freed a moment before: the host has to back each page. The guest
reports free pages to its host after 2 s, so a restart pays again, and so did a busy round after one quiet round had released the slabs.
The faults ran on the HTTP threads, each of which serves hundreds of uploads.

## Options

| Option | Verdict |
|---|---|
| Prefault the whole budget at start-up | The default budget is half of the host. An idle task would take tens of GB and minutes of CPU time. |
| Size it from `max_clients` and the dimension | The default task allows 65,535 uploads of 14 MB, so this is the whole budget again. |
| Prefault each admitted upload's whole size | Open uploads are about half full, so it would touch twice what is used. Not built. |
| `MADV_POPULATE_WRITE` on slabs that are in use | It holds the address space's lock, which would stall each `mmap`. Not built. |
| **Follow the load, with an optional floor** | Chosen. |

Up to four workers touch whole slabs before these join the free list. The target is the largest of: the chunks in use and 2 MiB
for each open upload; the peak of that in ten rounds; an estimate from the last round in the ledger; and `staging.resident_bytes`.
An upload never waits for a worker. Without a free chunk it takes a fresh slab, as before.

## Measurements

The ingest benchmark, with the three variants side by side: 120 uploads of 14 MB in each pass, 12 a second at 30 Mbit/s. The host, a
32-vCPU Zen 5 guest, had a load average of 130 to 340. Figures are the aggregator's CPU ms per upload in three runs.

| Variant | First pass, HTTP threads | First pass, process | Second pass, HTTP threads | Second pass, process |
|---|---|---|---|---|
| No prefault | 28.3, 31.9, 34.8 | 41.3, 45.6, 48.8 | 15.5, 16.3, 14.9 | 29.3, 29.6, 27.6 |
| **Following the load** | 14.1, 21.1, 17.9 | 37.6, 50.9, 47.3 | 14.4, 16.2, 15.7 | 26.9, 28.4, 29.1 |
| **And a floor of 800 MB** | 13.8, 14.5, 14.6 | 27.3, 28.5, 28.0 | 14.1, 16.1, 15.1 | 26.8, 29.3, 28.0 |

Following the load takes 70% to 100% of the excess off the HTTP threads, but the process still pays it during the round. Only the floor, or an
earlier round, moves it out of the round. Nothing tells an aggregator the load of a deployment's first round, so the floor has no default.
Receipt latency at full size was not measured here.
