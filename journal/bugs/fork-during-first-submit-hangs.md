# A child that was forked during the first `submit` hung

**Found by.** A model-run test of [the fix for forks](fork-holds-device-lock.md).

**Symptom.** 25 of 72 workers blocked for good in their own `submit`.

**Cause.** The child inherited a static that another thread was initializing, and waited for that thread. The cryptography, protocol and tensor crates had six.

The first guess, that those were all, was wrong. A debugger's breakpoints on both kinds of initialization showed more in PyO3 and rust-numpy: the array API, the borrow flags, `pathlib.Path` and
each exception class. They release the GIL while they hold their lock, which hands control to a thread that waits to fork.

**Fix.** The six are `once_cell::race::OnceBox`, which never waits. The module initializes the others at import. After that, 81 Python tests under the same breakpoints initialized only the statics
of tokio's signals and of AWS-LC, which a client initializes with the GIL held.

**Cost.** Threads that start together may each compute a table once. `import onesum` imports NumPy.

**Test.** `test_a_child_that_is_forked_during_the_first_calls_can_repeat_them`. Its script hung in 7 of 67 children before the fix. The script that first showed the bug passed, with its control, and was then deleted.
