# The first reshape of `default` accepted and ignored a trainer change

**Found by.** A model-run test of tasks.

**How it showed.** `task reshape default --trainer KEY` reported success, but the old key went on assigning models. So did `--models`.

**Cause.** The log compares the trainers with the previous spec, and has none for the first task. That task's trainers always come from the trust file.

**Fix.** The aggregator compares them with the trust file's, and gives the refusal that a created task gets. The replicas need no check, since such keys have no effect.

**Cost.** The first reshape is refused if the operator's trust file has other `trainer_keys` than the aggregator's.

**Test.** `test_no_reshape_changes_the_trainers_or_weakens_the_first_task`.
