# `migrate` overwrote an absent replica's recovery permit

**Found by.** A model-run test of this release's fixes.

**How it showed.** A replica that had missed a recovery under release 0.5.0 did not join after the migration and its host's update.

**Cause.** The migration wrote its roster change's permit without the rename that [other roster changes](roster-change-drops-recovery-permit.md) make.

**Fix.** Both call `preserve_missed_recoveries`.

**Cost.** None.

**Test.** `an_undelivered_recovery_permit_outlasts_the_migration`.
