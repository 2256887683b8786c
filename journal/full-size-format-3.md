# The first full-size rounds of upload format 3

## Problem

`scenarios/full-size.toml` and its float version had never run on format 3. All runs below are single rounds on an otherwise idle virtual machine with 32 vCPUs of AMD EPYC (AVX2, no IFMA)
and 128 GB, which also ran the generator. Every sum was exact, and no faulty phone was accepted. [docs/performance.md](../docs/performance.md) has the commands.

| Run | Commit | Members | Late through the generator | CPU per update, ms: all (aggregators; replicas) | Receipt p99, s | Result, s |
|---|---|--:|--:|---|--:|--:|
| Floats, 40,000 phones | dd59f18d | 28,561 | 0 | 62.4 (17.0; 41.0) | 2.41 | 0.45 |
| int32, 40,000 phones | dd59f18d | 19,169 | 6,399 | 113.0 (51.6; 52.9) | 8.52 | 1.85 |
| int32, 40,000 phones, cheaper generator | e7e6783e | 26,976 | 449 | 84.8 (31.7; 47.6) | 6.19 | 0.66 |
| int32, 20,000 phones | e7e6783e | 13,638 | 0 | 78.0 (26.5; 43.9) | 2.10 | 0.42 |
| int32, 20,000 phones | 8d1ed97 | 13,213 | 0 | 66.2 (51.8; 6.2) | 1.25 | 0.50 |

The runs of e7e6783e were made before it was rebased over that hour's other changes. They and the run of 8d1ed97 shared one machine, and the first two rows another,
whose vCPUs waited for their host several times as long. Earlier runs of 8d1ed97 gave 57 to 73 ms, so the ratio of 1.18 is only a first estimate.

## The generator

Proving ahead took 217 s of all cores for the integers, and 170 s for the floats. Three changes went into the third row together, so what each gained is an estimate:

| Change | Estimate |
|---|---|
| A tenth as many unmodified clients, which take 1.1 to 1.4 s each during the round | Four to five cores |
| A second window from 50 s on the link, instead of 20 s | 1.1 masks for each upload, instead of 1.35 |
| The phones' computation at a nice value of 5 | No CPU. The service waits less for it |

In 10 s of that round, the generator's network threads had 20% of the host, the replicas 20% and the aggregators 19%. Most of the rest was the generator's masks.
The round needs a few more cores, a cheaper mask in the generator, or generators on other hosts.

## What the service misses

The guess was 15 to 20 ms of the replicas' time for each update, as measured with IFMA. It is 41 to 48 ms with AVX2 on shared hardware threads, for floats as for integers. So the aggregators' time
halved, and the total still rose. The target of 0.65 times 8d1ed97 leaves the replicas about 10 ms.

The receipts' p99 is 2.1 s at the half rate, where the host was about half idle and the median is that of 8d1ed97. The cause was not found. The bursts at the opening and at the deadline,
which the replicas must now verify, are the first suspect.

Not tried: a batching interval above 0.1 s, which by estimate saves 2 ms of the replicas' time for each update and adds 0.15 s to a receipt.
