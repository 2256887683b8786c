# One sum of seeds for each round, and not one for each seed

## Problem

With 50 tasks, the slowest result took [51 to 183 s](zones-at-scale.md). An accumulator had one sum for each of the replica's five seeds: 0.7 MB from 20,000 values on.
The tasks of `scenarios/fleet.toml` needed 33 MB, and open rounds may use about 13. So about half of the rounds were fed whole after their close, a few at a time, beside the next rounds' uploads.

The limit is one request for each round and replica at the deadline, with the members of the last commits. That needs an accumulator for every open round.

## Options

| Option | Memory for the 50 rounds | Verdict |
|---|--:|---|
| One sum for each seed | 33 MB | The problem |
| Keys in 16 bits | About 19 MB | Too large, and devices that search their seeds could overflow a coefficient and abort the round |
| Sealed pages at the aggregator | Any | 1.4 MB of traffic for each request, and the leader's death loses all of them |
| Sealed pages at the launcher | Any | A new host interface, and votes would wait for the host. Not built |
| **One weighted sum** | **10.4 MB** | Chosen |

Only the last figure is from a test, with all 400,000 phones as members.

Let `x_j` be the members' sum for seed `j`. Replica `i` keeps `s_i`, the sum over `j` of `(j - i) * x_j`. It lacks seed `i`, whose factor is 0.
With `K` the sum of all `x_j`, `s_i - s_k = (k - i) * K`, so any two replicas give `K`. This is the known conversion of a replicated sharing to one of degree 1.
The divisor is 1 to 5. It is invertible for the blindings and for the pads, and exact for the keys, which stay under 2^29.

- **Privacy.** `s_i` is a function of the sums that the replica released before, so an aggregator learns no more.
- **A false sum.** Two releases no longer have a common part to compare. That only skipped pairs early: a replica could always lie about the seed that its partner lacks. The commitments decide, as before.
- **Formats.** Uploads and results are unchanged. `Reply::Key` is a third to a fifth of its size, and `release_blake3` changed in the test vectors.

## The other changes

| Change | Why |
|---|---|
| A round is fed from its first member | Beside eight tasks, each round waited for 256 members. Their envelopes were opened twice, and equal tasks began their feeds together |
| `CheckSeeds` leaves the seeds in the cache | It removed them, so the feed opened the envelopes again |
| A task's feed has its own queue at the launcher | A feed sends one request of up to 256 members at a time. Behind its task's batches, a wait of 2 s would limit it to 128 members a second, while the largest task takes over 400 |
| An open round evicts those with a quarter of its members | Once memory is short, whichever round asked first kept it. The late feeds are now the smallest |
| The feeder reads the ledger only after a fence | It did so for each replica at each wake-up, also in idle tasks |
| After a failed call, a feed starts with an empty append | It loaded and encoded up to 256 members for a dead replica at each wake-up |

These follow from the code. The first four have tests that count requests, cache entries or evictions. None was timed by itself.

## Measurements

A Xeon with AVX-512, under a load average of 100 to 250 from other work.

| Measure | Before | After |
|---|--:|--:|
| Peak resident memory of a replica with eight workers, during intake in 32 tasks of 20,000 values; one run each | 38.4 MB | 31.7 MB |
| `onesum bench`, one member's seeds at 20,000 values, three runs | 0.41 to 0.49 ms | 0.39 to 0.45 ms |
| The same at 2,000,000 values | 0.42 to 0.52 ms | 0.45 to 0.47 ms |

The launcher's `tests/many_tasks.rs` now fits at least 20 full-size rounds instead of at most five, and peaks at 44.2 MB of address space. `tests/largest_task.rs` peaks at 39.3 MB at 2^25 values and six seeds.
Ten tasks of 1,080 members closed together while two of six replicas were paused: all sums were exact, and the slowest result came 0.57 s after the close.

## What failed

- **The feed's CPU for each member did not fall.** I expected a gain from one array instead of five, and from skipping the masks. The time is in AES, at 16 bytes for each coefficient of each key.
- **The late results were not reproduced on that host.** They need over 20 tasks with 1,000 members each. It took only 120 uploads a second, so the rounds stayed under their floor and were extended.
- I suspected that the accumulators evict the seed checkers. Their creation did not show in a profile of 32 mixed tasks.

## What stands in the way

In that profile, at 57 uploads a second, the feed took 13.6% of one replica: 7.9% for the seeds and 3.6% for the certificates.

- **Four of six replicas expand each seed twice,** once to check it and once to add it. Adding it at the check would save about 5% of their CPU, but every upload that never becomes a member would have to be subtracted exactly.
  Keeping each batch's sum instead would take 20 MB at the scale target. Neither was built.
- **About 20 rounds of 2,000,000 values fit,** since their pads take 0.4 MB. Fifty such tasks still feed the smallest rounds after the close.
- **A restarted replica is fed every open round again.** If a quorum needs it, results wait for that.
