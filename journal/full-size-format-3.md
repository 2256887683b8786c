# The first full-size rounds of upload format 3

## Problem

`scenarios/full-size.toml` and its float version had never run on format 3. The first runs were single rounds on an otherwise idle virtual machine with 32 vCPUs of AMD EPYC (AVX2, no IFMA)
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

## Both scenarios without overrides

Each scenario then ran once, unmodified, at commit e8d4d179: two rounds, on one machine of the same kind, with SIGINT after 860 s. **Neither run passed.**

| Round | Members | Sum exact | On time with a receipt | Too late; through the generator | Receipt p99, s | Excess wait p99, s | Result, s | CPU per update, ms: all (aggregators; replicas; launchers; stores; etcd) | Checks that failed |
|---|--:|---|--:|--:|--:|--:|--:|---|--:|
| Floats, 1 | 28,561 | Yes | 100% | 134; 0 | 2.29 | 2.39 | 0.58 | 65.0 (19.6; 40.8; 1.1; 0.7; 2.8) | 218 |
| Floats, 2 | 28,299 | Yes | 100% | 147; 0 | 2.34 | 2.41 | 0.38 | 62.0 (19.2; 38.4; 1.0; 0.6; 2.6) | 0 |
| int32, 1 | 27,761 | Yes | 100% | 1,018; 0 | 2.46 | 2.56 | 0.64 | 81.7 (33.1; 43.7; 1.1; 1.1; 2.7) | 199 |
| int32, 2 | 27,574 | Not reported | | | | | | | |

- The floats' run exited with 1 after 854 s. The signal ended the integers' run 131 s after its second round had ended, before the end of that round's 153 s of downloads, so the report omits that round.
- No reported round accepted a faulty phone or rejected an honest one. A replica's peak memory was 32 MB.
- Neither run was limited by the generator. During the integers' run the vCPUs waited for their host for 3.5 s in all, and during the floats' for 46 s.
- In each first round, about 200 phones failed to check the result. The failures that were read all said that `the download took over` 120 to 122 s.

The probable cause of those timeouts is in the generator. A full check runs on the same worker threads as the next round's proofs, which are all queued at once and took 181 s,
and the wait counts toward the download's timeout. The counts agree: the first rounds completed 328 and 329 full checks, and the floats' last round, which no proofs follow, 549.
No run has confirmed this cause.
