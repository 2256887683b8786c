# Stores on recent copies of their disks get the open round aborted (fixed later)

**Found by.** The author of [the fix for earlier copies](remove-store-trusts-outdated-disk.md), and then a model-run test on real processes.

**How it shows.** The stores are copied after round 1's outcome. Round 2 gets 1,000 receipts, and the aggregators restart on the copies. They abort it as `storage_lost` without an operator. Once the real disks are back, its member list is reported as lost too.

**Cause.** Such a copy has the binding and the last outcome's member list, so it looks like a disk whose checkpoints were deleted.

**Not tried.** Requiring `onesum abort` for every absent checkpoint, which brings back [the wait behind a lost one](lost-checkpoint-blocks-rounds.md).

**Test.** `reproductions/recovery/recent-disk-copy-aborts-round.py`, an expected failure.

**Later.** Such a round now waits for its checkpoints, or for `onesum abort`. The test is `test_a_round_waits_while_the_stores_run_on_recent_copies_of_their_disks`.
