# After a recovery from a backup, the privacy report gave a separation of 0

**Found by.** A model-run fault test of training, on real processes.

**How it showed.** Devices with a minimum separation of 3 joined rounds 1 and 4. After a recovery from a backup that lacked both, `onesum privacy` reported 0 instead of 3.

**Cause.** The [earlier fix](privacy-report-overstates-separation.md) counted no round in a recovery's gap. A gap begins where the backup ends, so it can include rounds that the trainer has recorded.

**Fix.** The report counts the lineage's own steps for sums, aborts and skipped rounds.

**Test.** `recorded_rounds_that_a_recovery_lacks_keep_their_separation` in `onesum-training`.
