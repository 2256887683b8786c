# Unpickling a created task's client needed the network

**Found by.** A model-run test of the clients.

**How it showed.** A process pool's worker died in `pickle.loads` during an outage, so `Pool.map` never returned.

**Cause.** The pickle had the task's id, which the constructor looked up in the catalogue. It also lost whether the task was found by its name.

**Fix.** The pickle has the task's `Trust` with its specs, and that flag.

**Cost.** None.

**Test.** `test_a_created_task_s_client_is_unpickled_without_a_request`.
