# With two million revocations on etcd, no aggregator could start

**Found by.** A model-run test of limits, on real processes.

**How it showed.** After two commands of a million ids, a restarted aggregator stayed unready, and `revoke` failed after 60 s.

**Cause.** The start and each command scanned the whole list at once. etcd visits all remaining keys for each page, so that took quadratic time under one timeout.

**Fix.** Every read covers one of the 256 shards, and a command reads only those of its ids.

**Cost.** Up to 256 scans instead of one.

**Test.** `no_read_covers_more_than_one_shard` in the aggregator's `tests/revocation_model.rs`. It fails without the fix.
