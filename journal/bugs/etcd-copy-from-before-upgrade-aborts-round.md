# A file copy of etcd from before the upgrade aborted the live round

**Found by.** A model-run test of [the fix for copied ledgers](copied-etcd-aborts-live-round.md), with the real programs of 650c5a4.

**Symptom.** A node on the copy was ready, and 1,000 receipts ended in `storage_lost`.

**Cause.** A ledger without a record of its endpoints was admitted at any address.

**Fix.** Without a record, all endpoints count as new. An empty ledger gets the record with its first round.

| Rejected | Why |
|---|---|
| Contest only if the ledger is behind the replicas | A copy from the upgrade's stop lacks nothing until the next receipt |
| Have `migrate` write the record | The error on an unmigrated copy asks for `migrate`, which would admit it |
| Admit it while the marks are of an earlier version | Those of 650c5a4 have today's |

**Cost.** With etcd, the first start after `migrate` takes 8 s more, and `revoke` fails before it. A snapshot from before that start needs `onesum restore`.

**Test.** `without_a_record_of_endpoints_etcd_is_admitted_and_its_file_copy_is_not`, which fails without the fix.
