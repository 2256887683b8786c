# Large batches and a long chain aborted the enclave process

**Found by.** A model's reading of the memory estimate, and then a model-run test of the largest task.

**How it showed.** Four replicas with eight workers served 64 tasks, the first with 2^25 values and a `norm_bound` of 2^34, after 40 or 80 roster changes. Three concurrent batches aborted a replica with "memory allocation failed".

**Cause.** There were three.

- The estimate of a batch had been fitted to layouts with the carry code, whose proofs grow with their word rows. It omitted the 16 bytes that a claim has for each entry of those rows. Without the code, it gave 8.3 MB for a batch of 13.6 MB.
- The budget ignored the replica's state. With 64 tasks and a chain of 760 kB, adopting a state raised the address space from 8.4 to 18.6 MB.
- Each epoch of a `Task` had its own copy of the chain up to that epoch, and a replica holds two such lists while it adopts a link. Twelve recoveries after those roster changes took it to 36.9 MB without any upload. Devices and aggregators held the same copies.

**Fix.** `RoundParameters::estimate_batch_memory` has a term for the word rows, and is now beside the code whose memory it describes. The budget counts ten times the size of the sealed state. The epochs of a task share one chain, so the same twelve recoveries end at 23.2 MB.

With 64 tasks, a chain of 835 kB, and further roster changes during the load, that layout now peaks at 45.5 MB. The layout with the largest proofs, at six seeds, peaks at 55.9 MB.

**Cost.** Fewer batches run at once for the largest tasks, and beside a long chain: a state of 1 MB takes 10 of the 30 MB. At 2,000,000 values a verifier's estimate rose by about a tenth. No format changed.

**Test.** `check_batch_estimates` in `crates/onesum-crypto/tests/memory.rs` compares the estimate with a counting allocator for 189 layouts, of integers and floats, on each SIMD backend in turn.
`large_claims_fit_the_cap_beside_the_most_tasks_and_a_long_chain` in `crates/onesum-launcher/tests/largest_task.rs` runs real processes. Without the fix, the enclave aborts.
