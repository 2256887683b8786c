# A schema that was lost with the stores was neither reported nor replaceable

**Found by.** A model-run test of restores.

**How it showed.** After the loss of every store, `fetch_schema` returned `None` for a task that was newer than the backup. Every command succeeded, and a reshape to the same schema was refused.

**Cause.** Only the stores held schemas, and nothing compared the records' digests with them.

**Fix.** The ledger also keeps the schemas that a round can still have, and each side gets them back from the other. If both are lost, `restore`, `backup` and `repair` name the schema, the service answers `unavailable`, and a reshape to the same spec stores it again.

**Cost.** Up to 1 MiB in the ledger for each of a live task's last two specs.

**Test.** `test_a_schema_that_is_lost_with_the_ledger_is_reported_and_replaced` in `tests/system/test_missing_files.py`. `test_repair_fails_for_each_new_loss_until_it_is_restored_or_accepted` covers the ledger's copy.
