# After a recovery, a quorum can miss the only surviving mark (open for aggregators)

**Found by.** A model-run test of the fixes to `recover --backup`, on real processes.

**Symptom.** The ledger, the stores and three of four replicas were lost, and the survivor answered last. It had marked a revocation or a raise of `retained_rounds` from after the backup. `recover --backup` succeeded, the revoked device got a receipt, and the setting was lost.

**Cause.** A comparison with the marks asks the first quorum that answers. After a recovery, the three empty replicas are one.

**Fix.** In a recovered epoch, `restore`, `activate` and `recover` on separate hosts also compare the ledger with the mark of every replica that answers a probe. A rebuild thus fails before any store joins, so no upload gets a receipt.

**Cost.** There, each such comparison waits two seconds for a silent replica.

**Still open.** An aggregator whose stores have joined, as they do at once on one host, still asks only a quorum. If it starts before the next `restore`, it can take a revoked device's upload until it hears the survivor, and its own mark supersedes the survivor's settings.
An aggregator cannot wait for every replica, since one may be lost. `recover` could give the survivor's mark to a quorum before it completes the link. That was not tried.

**Tests.** `a_restore_after_a_recovery_finds_the_revocation_that_only_a_slow_replica_has_marked` in `crates/onesum-admin/tests/commands/marks.rs`.
`test_an_aggregator_refuses_a_device_whose_revocation_only_a_silent_survivor_has` in `tests/system/test_task_history.py` shows the open case.
