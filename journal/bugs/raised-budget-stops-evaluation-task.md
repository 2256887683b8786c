# After the changelog's memory step, migrated evaluation tasks refused uploads

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes.

**How it showed.** A deployment with a budget of 1 GiB had four evaluation tasks. The budget was raised by 183 MiB for each, as the changelog said, and two of them still refused every upload.

**Cause.** [Their larger models](evaluation-task-refuses-model.md) take that memory from the staging share. A tight budget gives a quarter of a raise to traffic, and half of that to staging.

**Fix.** Before its first write, `migrate` plans each aggregator's memory with the aggregator's own code. If a task would not fit, it refuses, and names the least budget that suffices, to 64 MiB.
It cannot measure a separate host. For an aggregator there whose file is absent or sets no budget, it prints the budget that default settings need.

**Test.** `a_budget_that_would_stop_a_task_is_refused_with_one_that_suffices` in `crates/onesum/tests/service/migration/release_0_5.rs`.
