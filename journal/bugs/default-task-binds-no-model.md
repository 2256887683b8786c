# A task without a schema bound no model by default

**Found by.** A review of the promises against the README's known issues.

**How it showed.** After `onesum init DIR` without a schema, an update that named no model got a receipt. A server could therefore give one device a model of its own, and read that device's data from the sum.

**Cause.** `init` and `task create` gave a task models only if it had a schema. The unsafe case was the default, and `--models` the remedy.

**Fix.** Every new task has models unless its creator passes `--no-models`, in the commands, in Rust and in Python. Existing tasks do not change, and `init --from` keeps the earlier task's choice.

**Cost.** A script that creates a task without a schema and runs no trainer needs `--no-models`; otherwise its rounds wait for a model. A task with models reserves memory for their files, so the default task starts in 726 MiB instead of 577.

**Test.** `test_an_update_without_the_rounds_model_is_refused`, for the first task and for a created one.
