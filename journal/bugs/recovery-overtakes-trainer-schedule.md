# A recovery between two requests stopped the trainer

**Found by.** `tests/system/test_trainer_kills.py`, in one of its first runs.

**How it showed.** After a rebuild from a backup that preceded a reshape, the trainer exited with `ValueError`: a model had another shape than the task's schema.

**Cause.** The trainer had read the schedule before the outage. It then published a lost model of that schedule again, for a round that the recovery had given the earlier schema.

**Fix.** After a failure to publish, the trainer reads the schedule again and repeats the attempt once.

**Cost.** A permanent error takes two attempts.

**Test.** `test_a_failure_to_publish_is_retried_and_blocks_no_final_round` in `bindings/python/tests/test_trainer_waits.py`.
