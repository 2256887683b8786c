# A new task binds an earlier release's store that has no certificate of round 1 (fixed later)

**Found by.** The author of [the fix for other such stores](new-task-binds-bucket-of-earlier-release.md), and then a model-run test on real processes.

**How it shows.** A new task names the directories of a task of 0.1.0 with three receipts in round 1. It binds them and is ready. After its own round 1, both copies of the earlier task's checkpoint are deleted.

**Cause.** A release before 0.4.0 writes no binding, and only a certificate of round 1 identifies its task.

**Rejected.** Listing all certificates can exceed a check's timeout, and a task in its first round has none.

**Test.** `reproductions/recovery/new-task-binds-store-without-certificate.py`, an expected failure.

**Later.** The [cluster map](../cluster-map.md) ended this. The test is `test_the_disks_of_an_earlier_release_keep_their_checkpoints`.
