# A named task's trainer exited if it started during an outage

**Found by.** A model-run test of training, on real processes.

**How it showed.** The manual's script with `task="de"` raised `UnavailableError` after 15 s. With the task `default`, it waited.

**Cause.** `Client` looked the name up in its constructor, and `Trainer` could fetch the specs in its own. Only `iterate_steps` retried.

**Fix.** In an outage, `Client` defers the lookup to its first call, and the constructor of `Trainer` retries as its loop does.

**Cost.** During an outage, an unknown name raises `UnknownTaskError` from the first call instead of from the constructor.

**Test.** `test_a_trainer_of_a_named_task_starts_during_an_outage` in `bindings/python/tests/test_trainer_waits.py`.
