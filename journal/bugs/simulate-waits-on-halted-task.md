# `simulate` waited on a halted deployment until its timeouts

**Found by.** A model-run test of the operator's tools, as a lead.

**How it showed.** After a halt, the run waited for twice the round's length and `timeout_seconds`. Its error then named only the missing round.

**Cause.** The poll for the next round ignores every error, so that one failed aggregator delays no phone.

**Fix.** The run reads one aggregator's status every 2 s, and ends with the reason once three in a row report that the first task, or one that the run creates, is halted. A run with `deployment.aggregator_config` continues, because its hostile observer also checks the replicas of a halted task.

**Limits.** It notices no halt behind a balancer that hides the status.

**Test.** `test_simulate_ends_with_the_reason_of_a_halt` and `test_simulate_ends_at_the_halt_of_a_task_that_it_created` in `tests/system/test_halts.py`.
