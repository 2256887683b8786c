# `set-store --format` put an empty disk in place of the only copy of all results

**Found by.** A reading of the command, and then a test.

**How it showed.** With an archive of one store, `--address NEW --format` succeeded while the old disk worked. That disk's label was then invalid, so no command could read its results.

**Cause.** Only the runbook excluded this use.

**Fix.** The command refuses while the old address answers with the store's label and has blobs. At the same address it cannot tell an unmounted disk from a new one.

**Test.** `an_empty_disk_replaces_the_only_store_of_the_archive_only_once_that_is_lost` in the aggregator's `tests/store_commands.rs`.
