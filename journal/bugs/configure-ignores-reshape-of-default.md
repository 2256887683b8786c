# `configure` ignored a reshape of `default`

**Found by.** A model-run test of tasks.

**How it showed.** After `max_clients` had risen from 2,000 to 10,000, `configure --target-members 5000` was refused.

**Cause.** A command's head had the versions of a created task, but never those of the first.

**Fix.** Every head has the versions that the catalogue has of its task. See [the design](../specs-in-the-head.md).

**Cost.** None.

**Test.** `test_each_round_has_its_own_spec_while_the_task_is_reshaped_and_retired`.
