# One replica's secrets expose all later updates, and no certificate can be revoked (fixed later)

**Found** by a model's review of the cryptography, and a reading of the documents.

**Cause.** Every replica holds the whole ratchet, since any three must be able to release a key, and each must check the key that it votes for.

| Option | Result |
|---|---|
| Mix fresh randomness into the ratchet | It ends a past leak of the state. It needs an agreement for each round, and a platform secret still gets the new link by a catch-up. `onesum recover` already does it once. |
| Refuse to export the ratchet to a replica whose predecessor answers | The thief relays the statuses, and so decides who answers. A replica that lost its disk needs the same export. |
| Four ratchets, of which each replica lacks one | It closes the hole. It changes the descriptor, the header, the proof, the release and the result: a new protocol version. Not built. |

No default or check helps, because reading a state or a platform secret is no event that the service sees. An export is, and is logged.

**Certificates.** Servers trust the authority, so that `add-aggregator` changes no other node. Refusing one certificate needs a list that reaches every replica, store and etcd member, and a command
that signs it. A short validity needs renewals, and stops a healthy task that misses one. Neither was built. A stolen aggregator certificate can abort rounds and delete blobs, but alone reads no update.

**Test.** `the_secrets_of_one_replica_give_no_round_key` and `reproductions/service/removed-aggregator-keeps-access.py`, both expected failures.

**Later.** Release 0.5.0 ended both. Each replica has its own ratchet and lacks one seed of every upload (`state_of_one_replica_has_no_ratchet_link_of_another`), and `onesum revoke-node` revokes a certificate (`tests/system/test_node_certificates.py`).
