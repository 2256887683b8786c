# A mod with a thread disabled the check that `OnesumMod` is first

**Found by.** A model-run test on a real SuperLink.

**Symptom.** With `LocalDpMod` and a timeout mod before `OnesumMod`, the update was submitted without the app's noise.

**Cause.** The check counted Flower's frames in the current thread only.

**Fix.** It also counts those of all threads that have the node's `Context`. Counting all of them would refuse nodes that share a process.
A mod that changes both the thread and the context, or the process, still cannot be seen.

**Cost.** One walk of each thread's stack for each message.

**Test.** `test_an_earlier_mod_is_detected_in_another_thread` failed before the fix.
