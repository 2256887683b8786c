# A recovery dropped a revocation that all replicas recorded

**Found by** a reading of the documents, and then a model-run test of recoveries.

**How it showed.** With stopped nodes and a ledger from before a revocation, `recover` and `restore` succeeded, and the revoked device got a
receipt.

**Cause.** A new epoch erased the replicas' ledger mark, with its count of revoke commands.

**Fix.** Replicas keep the mark across epochs. Aggregators and `restore` compare its count with the ledger's, as within an epoch.

**Test.** `recovery_of_stopped_nodes_still_reports_a_lost_revocation` in `tests/service/histories.rs`.
The test fails without the fix.

**Cost.** The sealed state holds the mark during a generation. After such a recovery, intake waits for `restore`.
