# A simulation of a running deployment reported no server time

**Found by.** One failure of `shards_of_a_running_deployment_merge_into_one_report`, on a loaded machine.

**How it showed.** The round's server CPU time was absent or zero.

**Cause.** Probably that no aggregator answered within the 2 s of a scrape, so the round's two snapshots were equal. The run's files were not kept.

**Fix.** A snapshot repeats its scrapes, up to ten times, while no aggregator answers.

**Test.** That test. None forces the timeouts.
