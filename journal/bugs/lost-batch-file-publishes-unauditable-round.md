# The command line could not get a certified sum whose commitments were lost

**Found by.** A model-run test of the published commitments.

**Symptom.** After the loss of a batch file, a round was published with the exact sum, but without some pages of commitments. `onesum result` and `onesum audit` failed for 20 rounds, with an error that blamed the service.

**Cause.** Both commands required the commitments. A client cannot tell lost ones from withheld ones, because a server's claim is unsigned.

**Fix.** With `--without-commitments`, both run every other check, and report `commitments_added: false`. The error names the option and the possible causes. The default stays strict, since a hostile service could otherwise skip the check by claiming a loss.

**What remains.** Nothing can rebuild the lost commitments, so such a round relies on the replicas' sums of them.

**Test.** `test_a_sum_without_commitments_is_verified_on_request` in `tests/system/test_commitments.py`.
