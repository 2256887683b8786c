# One replica or launcher could abort a round with one device

**Found** by a model's review of the cryptography.

**Cause.** Two faults got an invalid upload a receipt, so that the round ended with `commitment_mismatch`. One passing reply decided, and a replica that knows the
body can forge it. And all replicas shared the round's challenge, so whoever saw one query could build an upload that passes with honest replies.

| Option | Result |
|---|---|
| Require two equal replies | The first idea. It is no fix: the liar knows the challenge, and tells the device. |
| Encrypt the challenge to the enclave | Stops a launcher, but not a replica. Not built. |
| A challenge for each upload | Sound, but each query would expand every `a_b`, which is as large as an upload, under the cache's lock. Not built. |
| Only `gamma` for each upload | Unsound: errors in three blocks cancel under a known `r`. The second test does that. |
| **A challenge for each replica, and two passes** | Chosen. One of the two is honest, and has kept its challenge. Neither the enclave nor a format changes. |

The aggregator folds each body under all four challenges, so that any replica can stand in for another. It refuses after three failures, or after two if no other replica answers.
A replica that contradicts the verdict is counted as faulty, which now also shows a leaked challenge.

**The first version failed 4 of the simulation's 29 `overload` seeds.** Each query waited for its own turn, so in a burst all first queries preceded all second ones. Both now share a turn.
The window also took a late verdict after a close for base latency, since it did not count the uploads that the close discarded. Three seeds still failed. That profile slows the replicas
to 30 uploads a second, and computed the factor for one query each, so they took 15. I put two queries in that formula, and all 52 seeds below 2,400 pass.
**That halved the injected slowdown, and so weakened the profile**, as a model's review found. The old slowdown is restored, and [the regression is fixed](slow-replicas-delay-receipts.md).

**Cost.** Two queries for each upload instead of one, and three for an invalid one. Validating 2,000,000 values takes 6.5 ms instead of 3.7 (medians of 30 alternating runs, in the test profile
on a loaded host). A staging slot takes 56 KiB more. The runs with 40,000 and 400,000 phones were not repeated; at 400,000 the replicas may now be the limit.

**Test.** `collusion.rs` in the aggregator, and `a_late_verdict_after_the_close_is_explained_by_the_discarded_queue`. The lying replica was an expected failure. The leaked challenge gets its receipt if the four challenges are made equal.

**Limit.** Two hostile replicas or launchers, or `challenge.key`, still suffice. Those are outside P9.
