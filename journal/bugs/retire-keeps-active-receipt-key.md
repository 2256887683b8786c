# `rotate-receipt-key --retire` reported success and retired nothing

**Found by.** A model-run test of the known issues.

**How it showed.** Without `--activate`, the command succeeded, and the old key's receipts counted in the next round.

**Cause.** It retired the keys before the authority's active one, and took an unchanged policy for success. `rotate-enrolment-key --retire` had the same fault after an interrupted first step. `revoke-node` also reused a staged key that an interrupted activation had given to the revoked node.

**Fix.** Both retirements fail unless the authority's key is the newest of the policy or roster, has replaced another, and has no staged successor. `revoke-node` always generates a key.

**Cost.** None.

**Test.** `test_a_retirement_is_refused_until_the_new_key_is_in_use` and `test_a_revocation_replaces_the_key_of_an_interrupted_activation`.
