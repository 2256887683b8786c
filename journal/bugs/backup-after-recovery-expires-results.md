# A backup between `recover` and the start expired retained results

**Found by** a model-run test of the operator's tools.

**How it showed.** `retained_rounds` was raised from 6 to 100. An earlier snapshot was recovered, and backed up before any aggregator started. The restore of that backup expired five retained rounds.

**Cause.** The backup saved the boundary that followed from the snapshot's setting. Maintenance waits until the ledger has its own setting, but `backup` lacked that condition.

**Fix.** If the ledger's largest setting is below that of the command's configuration, the backup saves only the recorded boundary.

**Cost.** None.

**Test.** `a_backup_expires_nothing_by_a_setting_that_its_configuration_has_raised` in the aggregator's `tests/store_commands.rs`.
