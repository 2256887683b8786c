# The documented SQLite restore adopted an empty ledger

**Found by.** A model-run test of restores, on real processes.

**How it showed.** The operator emptied `storage/ledger/`, and copied a snapshot there 3 s later. `restore` exited with 0, and a round with
1,000 receipts was aborted.

**Cause.** The restarted aggregators created a new ledger in between. The copy overwrote its file in place, and its write-ahead log overrode
the snapshot's pages.

**Fix.** A node that has had a ledger file keeps a marker in its spill directory. With it, neither the node nor a command with its config
creates a ledger, except `restore` and `recover`. The node waits, and `/readyz` says why.

**Test.** `absence::a_sqlite_snapshot_is_restored_while_the_aggregators_run`.
The test fails without the fix.

**Cost.** One empty file per aggregator.

**Rejected.** Creating the file only in `init`, which breaks a `ledger.path` that is edited before the first start. An option of `restore`
that installs the snapshot, which leaves the documented steps unsafe.
