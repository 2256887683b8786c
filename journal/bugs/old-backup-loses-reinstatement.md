# A later backup of 0.3.0 lost its reinstatement

**Found by.** A model-run test of [the versions of revocations](../revocation-versions.md), on real processes.

**How it showed.** A snapshot of 0.3.0 had a revocation, and a later backup lacked that device. After `migrate` and `restore`, it stayed revoked.

**Cause.** The backup's count satisfied the replicas, but nothing gave the device a later decision.

**Fix.** Such a backup reinstates a device that it lacks and that the ledger revoked in the same epoch with fewer commands.

**Cost.** If 0.3.0 had instead lost that revocation, and the operator had accepted the loss, the restore returns to that state too.

**Test.** `a_later_backup_of_release_0_3_reinstates_a_device` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.
