# `restore` gave a deployment of 0.5.0 a ledger that neither release could recover

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes. No release had the bug.

**Symptom.** A deployment of 0.5.0 lost its ledger and two replicas, and the operator restored it with this release. `recover` then asked for `migrate`, which found no quorum and asked for the `recover` of 0.5.0. That refused the new ledger. No data was lost.

**Cause.** A command with `--config` learns the release from the ledger, and an empty one shows none.

**Fix.** On one host, `restore` and `format` refuse if the deployment file and a replica's binary are both of 0.5.0. One of them is not enough, since an authority's directory from before the migration must not block a restore.
A separate host has no record of the release. So the error of `migrate` also names the way out: empty the ledger, and restore it with 0.5.0.

**Test.** `a_lost_ledger_of_the_old_release_is_neither_restored_nor_formatted` in `crates/onesum/tests/service/migration/release_0_5.rs`.
