# `remove-store` drained the last working store of a second zone

**Found by.** A reading of the command, and then a test.

**How it showed.** The archive was in one zone, and of the two stores in other zones one was down. The removal of the other began a drain, which cannot be undone, and no checkpoint could reach two zones.

**Cause.** Before the drain, the command checked only the stores of the archive.

**Fix.** It also refuses if the remaining stores that take a write cannot hold a checkpoint's two copies.

**Cost.** A silent store outside the archive delays the command by one timeout.

**Test.** `the_last_working_store_of_a_second_zone_does_not_drain` in the aggregator's `tests/store_commands.rs`.
