# Old snapshot forgets largest retention

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** After the restore of an etcd snapshot that predates a larger `retained_rounds`, a node with the smaller value deletes retained results.

**Cause.** The snapshot's retention record is old enough to permit deletion as soon as the pending round advances.

**Fix to try.** Restart that delay whenever a reconciliation or an adoption advances a ledger.

**Test.** The expected failure in `reproductions/recovery/old-snapshot-forgets-largest-retention.py`.
