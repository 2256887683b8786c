# Aggregators of commit 650c5a4 ran on a migrated ledger

**Found** by a model-run test of upgrades. No loss was shown, but such a node ignores the newer records.

**Cause.** Only the deployment file's version was raised.

**Fix.** The schedule has version 5. The migration leaves the revocations of a version 4 ledger as they are.

**Test.** `deployment_of_the_second_build_migrates_alike`.

**Cost.** A ledger snapshot of that build needs `migrate`.
