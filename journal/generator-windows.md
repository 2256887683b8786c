# A generator that regenerates bodies, and says when it is the limit

## The problem

At 8d1ed97, `full-size.toml` got 19,200 members instead of 27,600, and printed PASSED with 100% on time. The generator held each 19.4 MB body until its receipt, so its
56 GB filled, and 7,400 phones started late. A phone's lag was added to its due time, which removed those phones from the on-time share.

## The verdict

A phone is now on time by its schedule alone. One that lag made late, and that has no receipt, counts against the share, and one in 1,000 gives exit code 5.
Lag now includes late timers and waits for a regeneration, beyond the 250 ms that a link makes up for. A scenario key to turn the verdict off was rejected: the
tests with real deadlines accept code 5 instead, which implies that no check failed.

## Regenerating

The body is ordered by stripe, and a stripe has 256 coefficients of every block. So any part of a body costs every block's inverse transform, about a quarter of a phone's
preparation. "Tile by tile" is therefore not affordable, and the choice is the number of windows.

| Option | Regenerations per phone | Memory | Result |
|---|---|---|---|
| Whole bodies until the receipt | 0 | 64 GB, measured at 19.4 MB | The problem |
| A window of 10 s of the link | 1.7, computed | 13 GB, computed | 311 phones late in the first round, at 98% CPU |
| One more window while it shortens each by 10 s | 0.45, computed | 21 GB computed, 32 GB measured in all | Chosen: 1 phone late, at 86% CPU |
| A pruned transform | | | Not built. A contiguous quarter of the outputs saves about one layer of 14 |

The wrong guess was that the CPU had room for the second row, because the limited run had left 40% of it idle. That run had simply sent fewer uploads.
Freeing each chunk as it is sent halves the memory by itself, at no cost.

## Full size

One run each, on 32 vCPUs of AMD EPYC with AVX2, with `max_clients` = 40,000 and 17.53 MB uploads. Every sum was exact.

| Windows | Staging per aggregator | Downloads | Members | Late because of the generator | Generator's peak |
|---|---|---|---|---|---|
| 10 s | 16 GB | All | 26,838; 21,441 | 311; 5,111 | 34 GB |
| Chosen | 24 GB, 20 of them resident | 2% | 27,209; 27,017 | 1; 0 | 32 GB |
| Chosen | The same | All | 27,223; 26,341 | 1; 537 | 49.5 GB |
| Chosen | The same | All | 24,459; 25,617 | 1,876; 910 | 50.6 GB |

Each run had a new virtual machine. The last one already lagged in its first round, which has no downloads, so the margin is within the differences between machines.
The last two runs also failed. In the last, 14 downloads exceeded their timeout on the saturated host. The other's failures were not kept.

After the cluster map, three runs of one round with 2% downloads passed at 2f6d8ba7, on 32 vCPUs of AMD EPYC. They had 27,215, 26,877 and 27,170 members, exact sums, and no phone late
because of the generator. Server CPU per update was 50.7, 44.3 and 43.4 ms, and the receipts' p99 was 1.66, 1.49 and 1.44 s.

A later run of the unchanged file, after the cluster map, used a 32-vCPU AMD EPYC host with AVX-512. Its first round had 26,241 members and an exact sum, with 670 phones late because of
the generator, whose peak was 43.7 GB. Its second round had 27,025 members. The run was stopped during that round's downloads, so that sum was not checked.

The windows and the staging changed together, so their separate gains are not known. The generator takes about 115 ms of CPU for a complete upload and the service 43 ms,
which leaves no room for 26,000 downloads during the second round.
