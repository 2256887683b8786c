# `recover` as root created a ledger that no aggregator could write

**Found by.** A model-run test of [the fix for etcd](recover-as-root-breaks-etcd.md).

**Symptom.** After the loss of a SQLite ledger, the aggregators reported "attempt to write a readonly database".

**Cause.** That fix covered child processes, but the command opens SQLite itself.

**Fix.** As root, it first creates a missing file and its directories for the aggregator's user. SQLite gives its other files the database's owner.

**Test.** `reproductions/service/recover-as-root-breaks-sqlite.py`.

**Cost.** None.
