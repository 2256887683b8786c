# After the changelog's memory step, migrated evaluation tasks refused uploads

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes.

**How it showed.** A deployment with a budget of 1 GiB had four evaluation tasks. The budget was raised by 183 MiB for each, as the changelog said, and two of them still refused every upload.

**Cause.** [Their larger models](evaluation-task-refuses-model.md) take that memory from the staging share. A tight budget gives a quarter of a raise to traffic, and half of that to staging.

**Fix.** The upgrade's page states the factor. `migrate` still makes no check of the memory.

**Test.** None in the project. In the test's control, three times the raise served all four tasks.
