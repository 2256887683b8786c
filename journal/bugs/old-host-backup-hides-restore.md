# Hosts with an old trust file missed a restore of the ledger

**Found by** a model-run test of recoveries.

**How it showed.** After a rotation of the receipt key, the hosts returned from their first backup and etcd from a snapshot. `restore`
succeeded, a revoked device got a receipt, and a sum omitted a receipted update.

**Cause.** A mark or watermark under a key that the trust file lacked counted as absent, and was overwritten.

**Fix.** If two replicas hold a mark under an unknown key, and the ledger lacks what it records, nodes stay unready and `restore` fails.
Both name the key. Such a mark is replaced only after a quorum has shown that it is alone. An intact ledger is never stopped. For
watermarks, see [rotation-hides-restore](rotation-hides-restore.md).

**Test.** `a_lost_revocation_under_an_unknown_key_keeps_the_node_unready` in the aggregator's `tests/ledger_marks.rs`.
`evidence_under_an_unknown_key_does_not_stop_an_intact_ledger` is its control.
`a_lost_revocation_under_an_unknown_key_keeps_the_node_unready` fails without the fix.

**Cost.** An empty replica adopts a peer's mark unverified. So a hostile replica and an emptied one together can now stop the task, until
the hostile one is stopped.
