# A rewritten platform key hid a reverted disk

**Found** by a model-run test of [the host's memory](snapshot-publishes-twice.md). After a snapshot, each `platform.key` was installed again with the same contents. The disk was later reverted without a reboot, and round 1 got a second sum.

**Cause.** The sequence number is kept per file of the platform secret. The new file began another record, and the revert brought back the old file, whose record still matched the old state.

**Fix.** A launcher that has no record looks for the one that its current state names, and links it under its own name. A copied state names none, so a drill still has its own.

**Test.** `reverted_state_counts_as_empty_after_the_platform_secret_was_rewritten`.

**Cost.** None. A replica that gets a new key file and an empty disk together counts as a new host, whose stores the old record does not see.
