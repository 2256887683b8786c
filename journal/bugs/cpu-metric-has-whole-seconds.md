# `simulate` could report no server CPU time for a running deployment

**Found by.** CI, in which `shards_of_a_running_deployment_merge_into_one_report` failed now and then.

**How it showed.** A round of 1,400 phones had a `cpu_ms_per_update` of 0.

**Cause.** The `prometheus` crate's process collector truncates `process_cpu_seconds_total` to whole seconds. Once such a round took less than a second of an aggregator's CPU, both of its scrapes could read the same number. My first guess was that the scrapes timed out, and repeating them did not help.

**Fix.** The aggregator takes that metric from the process's CPU clock.

**Test.** `the_cpu_time_grows_between_two_scrapes` in `onesum-aggregator`.
