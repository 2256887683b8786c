# A healthy first start exported the ratchet

**Found** by a model's reading of the history: two commits had loosened the test of the export metric, because it failed on a loaded host. A theft at the first start would have looked the same.

**Cause.** Two races between aggregators. One read a replica's status before that had its candidate, and asked the peers for an export after they had activated theirs.
Or its relay of the contributions failed because another aggregator's had just succeeded, and it went on with the old status.

**Fix.** Every participant has the candidate before any activates it. So an export is requested for a participant only if it is still empty after a peer has shown the ratchet, and after a relay.

**Tests.** `a_first_start_without_faults_exports_no_ratchet`, over 100 seeds of delays. The monitoring test requires a count of 0 again.
The test fails without the fix.

**Cost.** One more exchange of statuses for a replica that lost its disk in an epoch after the first.
