# A revoked aggregator's files got the new receipt key

**Found by.** A model-run test of keys and upgrades.

**How it showed.** A token with an unused name, derived from the revoked node's `join-issuer.key`, got a full reply from `/v2/join`.

**Cause.** The server checked a grant's MAC, and believed its name and its root's serial number.

**Fix.** The server verifies the certificate that it has just issued, as a store would, against the current authorities and revocations. Only the owners' root can certify a token, and `revoke-node` revokes every such certificate.

**Cost.** One chain verification for each renewal.

**Test.** `test_a_revoked_aggregator_forges_no_join_token`.
