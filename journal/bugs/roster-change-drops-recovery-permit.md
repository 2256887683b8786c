# A roster change overwrote an absent replica's recovery permit

**Found by.** A model-run test of the operator's commands.

**How it showed.** A replica that had missed a recovery and a later roster change did not join after its host's update.

**Cause.** Both requests had one file in the update.

**Fix.** A roster change first moves such a request to a second file, which `apply-update` grants first. A replica that took part in the recovery still gets no later permit for it.

**Cost.** None.

**Test.** `test_an_absent_replica_joins_after_a_later_roster_change`.
