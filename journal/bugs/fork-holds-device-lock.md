# A forked worker kept a device's lock

**Found by.** A model-run test of the Python package.

**Symptom.** While one thread forked idle workers, up to 75 of 1,000 calls of `submit` blocked until the workers were killed.

**Cause.** The lock was released by closing its file, and a child has a duplicate of the descriptor.

**Fix.** `lock_file` returns a guard that unlocks explicitly.

**Cost.** One system call.

**Test.** `a_descriptor_that_a_child_inherits_does_not_keep_the_lock` in the client's `device_file.rs`. The script that first showed it passed, and was then deleted.
The test fails without the fix.
