# An expired `timeout` in Python could panic

**Found by.** A model-run test of the client fixes, under load.

**Symptom.** A call whose `timeout` expired raised `PanicException`, and later calls of that client did too.

**Cause.** The cancelled future was dropped outside the runtime. A connection that returns to its pool spawns a task, and that panic poisoned the pool.

**Fix.** The future is dropped inside the runtime, after a timeout and after a signal.

**Cost.** One allocation for each call.

**Test.** `test_a_timeout_at_any_point_of_a_request_raises_only_its_own_error` failed before the fix.
