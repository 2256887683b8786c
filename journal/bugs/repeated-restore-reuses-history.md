# A repeated `restore` let one history stand for two sets of devices

**Found by.** A model-run test of [the versions of revocations](../revocation-versions.md), on real processes.

**How it showed.** After an accepted loss, the missing backup was found. Its restore failed for lack of replicas, and was repeated. After another loss, a backup without that revocation was accepted.

**Cause.** Only the run that changed a device knew that the change must count as a command.

**Fix.** That run writes `uncounted-merge` first, and any later run counts the command and deletes the key.

**Cost.** One ledger key.

**Test.** `a_repeated_restore_counts_the_devices_that_its_first_run_has_changed` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.
