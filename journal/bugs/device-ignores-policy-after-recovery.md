# After a recovery from a backup, devices never fetched the new policy

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** A rotation of the receipt key was lost with the host, and was repeated. A device that had seen the first one refused the aggregators' key for good.

**Cause.** The repeated policy had the lost one's version, and devices fetch the chain only for a higher version.

**Fix.** `draft_policy` numbers the policies after each recovery from a multiple of 10^9, like its rounds. Existing clients need no change.

**Cost.** Versions after a recovery have ten digits.

**Test.** `a_policy_after_a_recovery_has_a_higher_version_than_each_that_the_recovery_lost`.
