# Replicas whose hosts had just rebooted could decide a round

**Found** by a model's reading of the finalizer. It checked that enough replicas were confirmed, and then asked for their votes. If the hosts rebooted in between, possibly with reverted disks,
unconfirmed replicas decided the release or the outcome. No schedule that gives a second sum is known.

**Cause.** Nothing bound a vote to the start whose status had been read. A second check before the outcome only narrowed the window, and did not cover the release.

**Fix.** A call can name a task in which the replica must be confirmed. The proposer names it in each vote on a release or an outcome, and repeats the vote without it at one replica at most.
That one lets a replica that has just joined complete a quorum.

**Test.** `a_reboot_of_every_replica_stops_both_the_release_and_the_outcome` and `a_round_is_decided_only_while_every_quorum_has_a_confirmed_replica`.
