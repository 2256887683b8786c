# Threads in the enclave, and one budget for hedges

## Problem

280,000 members in 153 s, with one replica down, are 660 queries and 1,830 entries a second at each of the other three. At Zen 3's 1.7 ms and 0.17 ms
that is 1.4 cores, and a replica had one thread. The launcher also waited for each reply, so the enclave idled between frames, and a vote waited for two queries.

## Options

| Option | Result |
|---|---|
| Up to four queries in a frame, answered together on copies of the replica | An earlier prototype: 1.82 to 1.02 ms elapsed per reply. A vote still waits for a frame, cache miss included, and each worker holds the ratchet. |
| A pipe for each worker | Not built. It saves one wake-up, but needs more descriptors in the sandbox, and state that threads share. |
| rayon | Not built. The enclave is built without it, and its idle threads spin. |
| **Requests with ids, and jobs that own their inputs** | Chosen. The main thread checks the round, and hands a worker that round's key. The launcher no longer waits, so its `Stored` frame is gone. |

`AppendEntries` splits into four jobs, whose sums the main thread adds in order. It runs every job that no worker has started, so it never waits for a query.
The threads start after Landlock, which they inherit, and before seccomp, which then covers all at once. The filter allows no new call.

## Result

`cargo bench -p onesum-launcher --bench entries -- 5000` at 2,000,000 values, on an otherwise idle 8-core Zen 5 virtual machine that ran all four replicas and the client.
Three alternating runs of 73a71b8 and of f705447 before its rebase: the median and range.

| One replica | Before | After |
|---|---|---|
| Elapsed per reply, ms | 1.32 (1.26-1.39) | **0.41** (0.39-0.45) |
| CPU per reply, ms | 1.25 (1.17-1.29) | 1.24 (1.13-1.35) |
| A status during a burst of queries, ms | 3.1 (2.8-3.2) | 1.0 (1.0-1.2) |
| Elapsed per entry, with two cores for each replica, µs | 131 (127-155) | 80 (78-83) |
| CPU per entry, µs | 127 (123-149) | 141 (139-150) |
| Peak resident memory, MB | 8.4 (8.2-8.6) | 9.9 (9.9-10.0) |

So the load above takes 42% of a replica's time here (computed), and took 111%. Zen 3 was not measured; its times scale that to about 55%.
An entry costs about a tenth more, probably because a signature batch has 64 entries instead of 256.

**The CPU time of a reply did not fall,** so Zen 3 still misses 1.5 ms by 0.2. [The kernels' journal](validation-kernels.md#roofline) lists what remains.

In [service at that rate](tenfold-phones.md), with 20,000 values, the three replicas spent 1.6 ms per member and their launchers 0.32 ms. The launcher now has one
runtime thread and reads procfs only for a status; neither change was measured by itself. Its profile is flat, with a third in wake-ups and 3% in AES-GCM.
Most of the earlier 1.0 ms was a fixed cost, watermark stores and probes, divided by 130 members a second.

## Locked memory

The limit is not the 64 MB but the default `RLIMIT_MEMLOCK` of 8.39 MB, which counts mapped bytes. At 2^25 values and 500,000 members, with every worker busy and three challenges:

| | Locked after a round, MB |
|---|---|
| Four workers | 9.2, and an abort under the limit |
| `Buffer` aligns itself | 7.1 to 7.8, six runs |
| Three workers (kept) | 6.2 to 7.1, twenty runs |

I expected the working sets to be the excess. It was fragmentation: glibc asks for more than the size of an aligned block, so it cannot reuse a freed one for the same request.
The challenge cache also let each running query keep an evicted entry of 1.6 MB alive. A query now holds the cache's read lock, so a miss, once a round, delays the other queries by about 10 ms.

## Hedges

[The earlier rule](replica-stores.md#hedges) was tested from a cold start. But each aggregator saved up to 32 hedges in calm periods, and a call ran to its end after its
caller had gone. In virtual time, with 300 queries at each aggregator and then a burst of 2,560 on four replicas that take 4 ms each:

| Aggregators | Calls before; answered | Calls after; answered |
|---:|---|---|
| 1 | 2,560; 2,560 | 2,560; 2,560 |
| 48 | 4,144; 4,144 | 2,738; 2,560 |
| 128 | 6,656; 5,500 | 2,846; 2,563 |

An aggregator now has one permit, which a losing hedge forfeits for ten queries, so nothing can be saved up. A winning hedge keeps it, so the queries at a hung replica
all move, one after another. The loser's connection closes, which removes it from the launcher's queue and costs a handshake later.
A hung replica no longer looks busy, so one that a hedge overtakes is asked last for 5 s. Without free hedges, a query to four hung replicas took 20 s, so the 30 s timeout now covers its calls too.

Not built: a launcher that refuses hedges while it has a queue. That is exact, but an overload would then add up to three refused requests to each query.
