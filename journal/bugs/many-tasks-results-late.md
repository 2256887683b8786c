# Results came minutes late when many rounds closed together

**Found by.** A model-run test of 50 tasks [on separate machines](../zones-at-scale.md).

**How it showed.** The slowest result came 51 to 183 s after its deadline, and 95 s in `scenarios/fifty-tasks.toml`. The sums were exact.

**Cause.** There were three.

- The rounds' accumulators needed 33 MB, so about half of the rounds were fed whole after their close.
- The log took one decision at a time, two for each round, and the aggregators' ballots conflicted.
- By the code, a feed waited behind its task's batches, so it fell behind at saturated replicas.

**Fix.** A replica keeps [one weighted sum of its seeds](../weighted-seed-sums.md), which fits the 50 rounds in 10.4 MB, and a feed has its own queue. One decision [covers many rounds](../grouped-decisions.md).

In one run on separate machines, with a zone destroyed, the 50 results then came within 5 s.

**Cost.** The replicas' calls and the log's record have new versions. Uploads and results are unchanged.

**Test.** `fifty_open_rounds_of_400_000_members_fit_together` in `crates/onesum-enclave/src/replica/accumulators.rs`, and `a_feed_passes_the_waiting_batches_of_its_task` in `crates/onesum-launcher/src/job_queue.rs`.
`first_members_of_an_open_round_are_fed_beside_many_tasks` and `rounds_that_close_together_take_few_decisions` are in `crates/onesum-quorum/tests/quorum/tasks.rs`.
