# After a recovery, a bundle called an authentic receipt "not authentic"

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** The receipt key was rotated, and a later recovery ended the round's epoch. `onesum verify --receipt` refused the bundle that `onesum result --receipt` had just accepted.

**Cause.** The bundle had the chain of the round's own epoch, and only the last epoch has the policy with the rotated keys.

**Fix.** The bundle of a version 3 round has the latest chain. That of an earlier round keeps its own, so that a trust file from before the migration still verifies it.

**Cost.** The later links and the policy add to `epochs.bin`.

**Test.** `a_bundle_of_an_ended_epoch_has_the_policy_with_the_rotated_receipt_key`.
