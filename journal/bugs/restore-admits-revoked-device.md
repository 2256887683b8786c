# A restore under running aggregators briefly admitted revoked devices

**Found by.** A run of new seeds of the deterministic simulation, as seed 4008588 of `ce71973d`. It was not reproduced on real processes.

**How it showed.** The ledger returned to a snapshot from before a `revoke`. Two of the six revoked devices joined the open round in the next 0.13 s. The aggregators then exited, since the replicas' marks showed the lost command.

**Cause.** An aggregator exits at once if a new snapshot is behind its view. That comparison left out the revocations, and the round's clock normally covered them.
Here the task was restarting for a reshape, and the snapshot had the view's clock. So each aggregator took the restored ledger, and its empty list, until the next probe of the replicas.

**Fix.** `Head::is_behind` also compares the version of the latest revocation. The seed's aggregators now exit within 20 ms of the restore, before any append.

**Cost.** None.

**Test.** `a_restore_that_loses_only_a_revocation_is_detected` fails without the fix.
