# The documented loop never joined a round after a restore

**Found by.** A model-run test of the training loop.

**Symptom.** After a restore of its file, a device that ran `join_round` trained and raised `StaleUpdateError` in every round.

**Cause.** The sample passed no training token.

**Fix.** It does, and so does the example.

**Cost.** None.

**Test.** The script that showed it runs the sample from the page, and passed after the fix.
