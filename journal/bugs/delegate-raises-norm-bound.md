# A delegate could raise the first task's norm bound without limit

**Found by.** A model-run test of the known issues.

**How it showed.** `task reshape default --norm-bound 274877906944` succeeded on a task with a bound of 1,000. One device then added 2,000,000,000 to a sum that passed its audit.

**Cause.** `check_protections` required only that some bound and some noise exist.

**Fix.** Replicas and aggregators compare the amounts with the trust file's before they accept the reshape. Aggregators also compare the `clip_norm` and the noise multiplier of the two schemas, which replicas do not have. The check is not in `Trust::for_versions`: there it would make a task that release 0.5 has weakened unreadable, with all its results.

**Cost.** `default` can no longer get a higher bound or `clip_norm`, or change from bounded integers to a schema of floats. A weaker spec that is already certified stays in force until the next reshape.

**Test.** `replicas_refuse_a_higher_norm_bound_or_less_noise_for_the_first_task` and `test_no_reshape_changes_the_trainers_or_weakens_the_first_task`.
