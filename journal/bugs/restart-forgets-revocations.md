# A restarted aggregator accepted a revoked etcd certificate

**Found by.** The design of revocation, which listed it as a limit. A model-run test then reproduced it.

**How it showed.** After `revoke-node`, etcd was stopped and a server with the revoked certificate took a member's address. A restarted aggregator completed the handshake, and began its ledger calls there.

**Cause.** An aggregator read the revocations from the ledger and kept them only in memory. So the thief of an etcd member's certificate could be the one to tell it that there are none.

**Fix.** An aggregator stores each policy in `policy/revocations.bin`, with the guard that stores and launchers use, and loads that before its first call to the ledger. It creates the directory at its start.

**Cost.** One synced write for each new chain. An aggregator that was down during a revocation, or lost its directory, still learns of it only from the ledger. In a read-only directory it logs a warning and behaves as before.

**Test.** `test_a_restarted_aggregator_sends_nothing_to_a_revoked_etcd_certificate` in `tests/system/test_stolen_secrets.py`. Its first half is the control, in which the certificate is valid.
