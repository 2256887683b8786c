# A test's crashed node refilled a wiped replica

**Found by.** A run of the aggregator's tests at a load average of 300.

**How it showed.** `replicas_that_lose_their_disks_sign_no_second_genesis_for_a_restored_ledger` failed in 3 of 300 runs, since a replica had a state after the wipe.

**Cause.** A call to a replica outlives the node that made it. The test stopped the replicas to end such calls, but a call that had yet to start reached the restarted replica with the certified state.

**Fix.** The test waits until no call refers to a replica, and then passed 900 of 900 runs. One other test with the same steps has the same wait. The product did not change.
