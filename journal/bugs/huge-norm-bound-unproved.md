# A migrated `norm_bound` of 2^39 or more is not proved (open)

**Found by.** A model, while it built the [joint bound](../joint-norm-bound.md).

**How it shows.** The proof of such a task bounds only each run of full-range values. With 2,000,000 int32 values, a hostile update can have up to 5.5 times the norm that a proved bound of 2^39 would permit.

**Cause.** The proof's integers hold a bound below 2^39. Releases up to 0.4.0 took larger ones, and the trust file pins the bound.

**What was fixed.** `migrate --norm-bound` gave a task of release 0.1.0 such a bound anew, and now refuses it as `init` does. For a task that already has one, `migrate` prints the reshape that lowers it.

**What remains.** A task of releases 0.2.0 to 0.4.0 keeps its bound until that reshape. These options were compared by reading the code, and none was built.

| Option | Why not |
|---|---|
| Derive the layout from the lower bound | The genesis has the spec's digest. Deployments that 0.5.0 migrated would no longer verify, and apps of 0.5.0 would refuse each later genesis |
| Start the log with a second version of the spec | The genesis link cannot carry that spec, so one link would have two first states |
| Let `migrate` sign the reshape, and an aggregator submit it | Like the operator's own reshape, it leaves the first eight rounds unproved |
| A wider proof | It is a new upload format |

The first three also scale down honest updates that the owner's bound permits, which changes exact sums without the owner's decision.

**Test.** `a_norm_bound_without_a_proof_is_refused_or_gets_its_reshape` in the service's tests, and the expected failure `a_norm_bound_of_2_to_the_39_is_proved`.
