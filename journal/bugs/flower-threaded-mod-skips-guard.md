# A mod with a thread disabled the check that `OnesumMod` is first

**Found by.** A model-run test on a real SuperLink.

**Symptom.** With `LocalDpMod` and a timeout mod before `OnesumMod`, the update was submitted without the app's noise.

**Cause.** The check counted Flower's frames in the current thread only.

**Fix.** It also refuses a stack that has a mod's frame but not the `ClientApp`'s. A first version counted the frames of all threads that had the node's `Context`.
That missed a copied context, and read the stacks of running threads for each message.

**Cost.** None.

**Test.** `test_an_earlier_mod_is_detected_in_another_thread` failed before the fix.
