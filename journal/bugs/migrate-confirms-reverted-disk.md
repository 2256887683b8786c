# A second migration confirmed a reverted disk

**Found** by a model-run test of [the wait after a reboot](snapshot-publishes-twice.md). A host was reverted to a snapshot from just before `migrate`, rebooted and migrated again. Round 1 got a second sum without any wait.

**Cause.** An earlier release leaves nothing in the host's memory, and its state counted as confirmed. After a reboot, nothing tells the second migration from the first.

**Fix.** A state is confirmed only if the host's memory proves its continuity, so that of an earlier release never is.
Comparing the file's time with the boot's would have spared most upgrades the wait, but not covered a revert under the old release without a reboot.

**Test.** `state_from_before_an_upgrade_is_unconfirmed_after_a_reboot`, and the migrations of release 0.3.0's fixtures.

**Cost.** After an upgrade from 0.2.0 or 0.3.0, results wait for `min_member_count` devices or `onesum confirm`.
