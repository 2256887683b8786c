# A backup after `activate` omitted certificates, and succeeded

**Found by.** A model-run test of restores.

**How it showed.** Before any aggregator had started on a restored ledger, `backup` printed "last round: none", and copied 999 of 1,010 certificates.

**Cause.** Only an aggregator gives a ledger the replicas' last outcome, and the backup listed the certificates only up to the ledger's pending round.

**Fix.** `fetch_certified_head` takes the pending round from the replicas' state too. Commands also record the tasks that only the log has.

**Cost.** One more request to the replicas for each task.

**Test.** `test_a_backup_before_the_first_start_has_what_the_replicas_have_certified` in `tests/system/test_missing_files.py`.
