# On a retired task, a trainer never fell back from a dead cache

**Found by.** A model-run test of the fixes to training, on real processes.

**How it showed.** With a `retry_timeout` of 40 s and a stopped cache, the trainer never applied the last round of a retired task.

**Cause.** Only the schedule could [extend the timeout](trainer-never-leaves-dead-cache.md) of the request for an outcome, and a retired task has no schedule.

**Fix.** Each remaining round of a retired task gets the long timeout.

**Cost.** If a restore undoes the retirement during that wait, the trainer may take up to 15 minutes to publish again. A `retry_timeout` above 15 minutes still never reaches the fallback.

**Test.** `test_a_trainer_falls_back_from_a_cache_that_it_retries_for_long`, with `is_retired`, in `bindings/python/tests/test_trainer_waits.py`.
