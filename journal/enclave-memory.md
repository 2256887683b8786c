# Full-size batches under the enclave's cap

## Problem

A replica may use 64 MB of address space. The target is 52 MB, with full batches on every worker while two rounds accumulate and one releases.
Four replicas must check 156 to 220 uploads of 2,000,000 values a second.

## Method

`cargo bench -p onesum-launcher --bench load` drives a real capped process, and reads its peak memory and CPU time from `/proc`.
The machine was an AMD EPYC with AVX-512 IFMA, under a load average of 40 to 100. So the CPU times count, and the rates on its clock do not.

## What each change saved

| Design | Four seeds | Six seeds |
|---|---|---|
| Batches of 32, and 12 MB of requests in the process | 63.1 MB | Aborted at the cap |
| Each upload freed once it is parsed, exact reservations, and a 1 MiB threshold for `mmap` | 59.3 MB | Not run |
| Requests of 2 MiB (16 to 19 uploads), the feed on two threads, a hashed table of ids, and no cached twiddle factors | Not run | 49.2 MB |
| The table of ids grows with the round | 42.5 MB | 47.0 MB |

The smaller batches cost 1.6% more CPU. [The enclave's guide](../spec/enclave.md#time-and-memory) has the last row in full. `tests/memory.rs` of the launcher keeps the limit of 52 MB.

## Workers

An upload costs two verifiers (6.65 ms each), a seed checker (3.27 ms) and four feeds (0.40 ms each): 18 ms over four replicas. These rates follow from that, and were not measured on idle cores:

| Workers | Uploads a second | With one replica down |
|---|---|---|
| 2 | 440 | 337 |
| **3** | 660 | 505 |

Three leave a factor of two over 220 with a replica down.

## Locked memory

| Host | Locked | Verifier | Seed checker | Feed |
|---|---|---|---|---|
| `CAP_IPC_LOCK`, or a limit of 64 MB | Everything | 6.5 ms | 3.8 ms | 0.6 ms |
| The default 8 MiB, with swap | 6.1 MB | 18.0 ms | 7.9 ms | 2.8 ms |

The second row has six seeds, like the first. It pays for page faults, so the process uses that mode only if the host has swap.

## Larger models

With six seeds, 8,000,000 values peaked at 51.6 MB and 16,000,000 at 54.3 MB, before the last change above. A job starts only if its estimated memory fits beside the running ones.
At the limits of a task (2^25 values, 500,000 devices, six seeds), all roles at once reached the cap at first. With the narrower weights of the claim's word rows they take 48.6 MB, or 42.1 MB with four seeds.

That load has only 1,000 members in a round, so its tables of ids are empty. Three kinds of memory had no bound in the admission:

| Memory | Size at the limits | Now |
|---|---|---|
| Any two accumulators were allowed | 2 × (4.6 MB of sums + 4.4 MB of ids) | Two share 12 MB |
| A job kept, or created, an accumulator that was reset or evicted | Up to 9 MB for each job | The eviction frees it, and the job applies nothing |
| A feed's expanded seeds, and the old slots of a growing table | 1.6 MB, and 3.6 MB | They are in the job's estimate, so the largest feeds run alone |

The runs below add a `norm_bound`, whose proofs take 15.4 MB to verify instead of 11.8 MB, and six feeders that reset each other. They are those of the launcher's `tests/largest_task.rs`, in the test profile.
No run fed 500,000 members. For "largest tables", `MIN_SLOT_COUNT` was raised to the most that the rule admits, which leaves out a table's growth.

| Values | Seeds | Rule | Empty tables | Largest tables |
|---|---|---|---|---|
| 2^25 | 6 | Any two accumulators | 52.6 to 54.4 MB | 60.9 to 63.5 MB |
| 2^25 | 6 | **Two share 12 MB** | 52.3 to 52.8 MB | 54.3 to 55.4 MB |
| 2^25 | 4 | Two share 12 MB | Not run | 52.0 MB |
| 20,000,000 | 6 | Two share 12 MB | Not run | 49.0 MB |
| 20,000,000 | 4 | Two share 12 MB | Not run | 44.6 MB |

The wrong guess was the estimate of a batch. A counting allocator shows that it is about twice too high at 2^25 values, where a batch runs alone anyway.
A smaller queue of requests would save 2 MB, but leave a worker idle between batches at every size. It was not built. The heap's fragmentation is measured, and has no proved bound.
