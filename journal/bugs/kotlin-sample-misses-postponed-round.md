# After an outage, the Kotlin sample prepared for the wrong round

**Found by.** A model-run test of the sample, with all aggregators down for one round during its training.

**Symptom and cause.** At the upload time an earlier round was open, and the sample ended with `WrongModel`. The manual advised another check-in, which can return that earlier round too.

**Fix.** `awaitRound(stack, selection)` waits for the selected round, and then for the same time before its deadline, so that a cohort stays spread.
The Swift sample has no check-in: its app calls `findRound` again, and the update stays usable.

**Cost.** A postponed phone asks about once a minute, and after each deadline.

**Test.** `testPostponedRoundIsAwaited` needs the new function, so only the script that found the bug ran without the fix.
