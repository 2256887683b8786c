# Validation queries at the replicas

A full round sends about 200 queries a second, in bursts of thousands, to single-threaded processes that also vote and store
watermarks. The launcher's one queue refused its 257th call, and a client had 32 call slots per replica for everything.

## Scheduling

| Option | Result |
|---|---|
| Worker threads in the enclave | Not built [then](enclave-threads.md). One thread answers about 300 queries a second on a saturated host, and there are four. Threads would need `clone` in the sandbox and concurrent frames. |
| Two queues with strict priority | Not built. A replay of entries could starve the queries. |
| A semaphore of two in front of the one queue | Chosen. During a burst of 4,000 queries to one replica, a status probe took a median of 6 to 11 ms. |

The client picks the replica with the fewest calls in flight. A hedged call keeps its slot until it ends, so a hung replica needs
no detector: of 40 sequential queries, one waits 250 ms. A dead replica fails at once and so looks idle, which is why there is a cooldown.

Hedging without a budget was a mistake. Once queueing alone exceeded 250 ms, every query went to several replicas, and a simulated
round on a saturated host had a median wait of 18 s for a receipt. Hedges to busy replicas are now limited to a tenth of the queries.
A hedge to an idle replica is free, so light traffic cannot exhaust the budget.

## Locked memory

With two cached challenges at 2^25 values, a query aborted the process under the 8 MiB `RLIMIT_MEMLOCK`. The limit counts mapped
bytes, and about 4 MB were the code and constants of the binary and the C library. Unlocking the cache was rejected, since a challenge
is secret. Read-only file mappings are now unlocked, which leaves 5.6 MB locked in that task. The check at the start maps 6 MiB.

## Measurements

`cargo bench -p onesum-launcher --bench entries`, at 2,000,000 values, on 32 virtual EPYC cores with a load average of 45 to 137.

| Measure | Result |
|---|---|
| Enclave CPU per reply, in three alternating runs | 2.5 to 2.8 ms |
| Median time of the library call alone, in the same runs | 2.4 to 2.9 ms. [validated-uploads.md](validated-uploads.md) has 1.3 ms |
| The kernel's share of the enclave's samples | 4% |
| Enclave CPU per entry | 0.17 to 0.21 ms |
| Peak resident memory with two rounds of 28,000 members; of 500,000 | 9.4 MB; 31.7 MB |
