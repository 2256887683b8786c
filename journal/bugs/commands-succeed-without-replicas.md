# `close`, `abort` and `repair` succeed on an unadopted ledger while no replica answers (fixed later)

**Found by.** The author of [their check of the ledger](commands-succeed-on-unadopted-ledger.md), and then a model-run test on real processes.

**How it shows.** A SQLite snapshot replaces the ledger, and the replicas are stopped. All three commands exit with 0, and `repair` permits the replacement of a store.

**Cause.** The check compares the ledger with the marks of the replicas that answer, and passes with none.

**Not tried.** Requiring two answers, [as `remove-store` does](repeated-removal-hides-lost-store.md). The commands would then fail on a stopped deployment.

**Test.** `reproductions/recovery/commands-succeed-without-replicas.py`, an expected failure.

**Later.** The [cluster map](../cluster-map.md) ended this. The test is `test_no_command_works_on_a_snapshot_until_its_activation`.
