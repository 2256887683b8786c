# `close`, `abort`, `repair` and `backup` succeed on a recent file copy of etcd (fixed later)

**Found by.** A model-run test of [the check of the ledger](commands-succeed-on-unadopted-ledger.md). That entry has the fix for a copy whose open round has since got an outcome.

**How it shows.** The config names a file copy of an etcd member from the open round, at new endpoints. All four commands exit with 0: `close` says that the round is closed, and `repair` that one store can be replaced.

**Cause.** The copy has the id in the replicas' marks, and no replica has an outcome that it lacks. So `check_states` takes it for another address of the task's ledger.

**Not tried.** A contest, as an aggregator holds at new endpoints.

**Test.** `reproductions/recovery/commands-succeed-on-etcd-copy.py`, an expected failure. Its control is the fixed case.

**Later.** The [cluster map](../cluster-map.md) ended this. The test is `test_no_command_works_on_a_file_copy_of_etcd`.
