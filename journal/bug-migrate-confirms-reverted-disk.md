# A second migration confirms a reverted disk

**Found** by a model-run test of [the wait after a reboot](bug-snapshot-publishes-twice.md). A host was reverted to a snapshot from just before `migrate`, rebooted and migrated again. Round 1 got a second sum without any wait.
It is open. `state_from_before_an_upgrade_is_unconfirmed_after_a_reboot` shows its cause as an expected failure.

**Cause.** An earlier release leaves nothing in the host's memory, so its state counts as confirmed. After a reboot, nothing tells the second migration from the first.

**Fix to try.** Count such a state as unconfirmed. Every upgrade would then wait for 1,000 uploads or `onesum confirm`, and an operator who repeats the upgrade's steps would repeat that command too.
