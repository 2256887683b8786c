# A hostile aggregator with one credential adds an offset that verifies (fixed later)

**Found** by a model's review of the cryptography, against four real replicas.

**Cause.** Only an aggregator reads a body, so only it can check a member's proof. It skips that for its own member. Verifiers bound only the whole sum, to `2.9 * n * bound`.

**No check of the present messages can tell.** Let the offset be `δ`, and let each of the `n - 1` honest members have room for `δ / (n - 1)` within the bound. A second round, in which they
send that much more and the last member sends zero, is honest and has the same sum. Replicas and verifiers see only entries, headers and the result, and P7 says that these
do not distinguish two assignments with one sum. A check that refuses the first round therefore refuses the second. A tighter bound on the sum could only remove the factor 2.9.

So a fix needs new evidence for each member, which ties a short vector to its commitment, and which someone else than the aggregator checks.

| Attempt | Why it fails |
|---|---|
| The replicas check the proof | Its link to the body is a value that the aggregator computes. With its own member's seed, it can supply the one that passes. |
| One projection for the round: replicas bound each member's, and certify their sum for verifiers | Devices must know the matrix, so the offset is chosen in its kernel. In a NumPy trial with 256 rows and 16,128 columns, an offset of 992 times the bound had a cosine of 0.99 with its target, and a squared projection of 0.1% of `tau`. |
| Choose that matrix after the release | Honest devices have gone, so the aggregator supplies their projections, and spreads the offset over them. |
| A second party validates the bodies | The enclave must not see them, and all aggregators are one party. |
| A succinct proof against the commitment | It would work, but is a new proof system for 2,000,000 values, with a verifier inside 64 MB. Not built. |

**Test.** `no_sum_verifies_with_a_member_that_the_aggregator_did_not_validate`, an expected failure.

**Later.** Release 0.5.0 ended this with a [public proof](../public-norm-proof.md) that the replicas verify before each receipt.
