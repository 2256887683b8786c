# An audit could not add the members' commitments

**Found by.** A model-run comparison of the promises with the product.

**Symptom.** With the votes of a quorum, an outcome with the true member list and the sum of another update passed every audit.

**Cause.** Since upload format 3, an entry signs only a digest of its row commitments. The commitments were discarded with the proof, so an audit had to trust the replicas' sums of them.

**Fix.** Each batch file keeps them, and the archive serves them in pages for 20 rounds. `onesum result`, `audit` and `verify`, `audit_round` in Rust and Python, and the independent verifier add them.
A download fails without them, unless signed records explain their absence. [The design](../published-commitments.md) has the options and the cost.

**What remains.** Proofs are not published, so two hostile verifiers can still admit a member whose commitment is any offset. A bundle without `commitments.bin` verifies, and says so. The mobile binding's audit does not add commitments.

**Test.** `an_audit_refuses_a_certified_sum_of_other_updates` in the protocol's tests was the expected failure. The `commitments.rs` tests of the client and the aggregator, `tests/system/test_commitments.py` and the verifier's `test_certified_sum_of_other_updates` cover the rest.
