# A ledger of another ratchet refused every upload

**Found** by a model-run test of replica faults. All disks were lost, the nodes started once, and the operator then restored the ledger. The task was ready,
refused five honest uploads as invalid, listed their devices as suspects, and gave no outcome.

**Cause.** The empty replicas had generated a second ratchet. The restored announcements still verified, because voting keys outlive a ratchet, and nothing compared the two.

**Fix.** The replicas no longer generate that ratchet: see [the permits](init-copy-publishes-twice.md). In case one arises anyway, the ledger records the ratchet's id before
the epoch's first announcement. Every call names it, and a replica with another refuses. The task then halts, and `restore` fails.

Comparing ids in the periodic probe was the first plan. But other calls run beside the probe, and one relayed outcome would have erased the other ratchet's round keys.

**Tests.** `deployment_that_lost_its_replicas_and_its_ledger_halts` and `ledger_of_another_ratchet_halts`.
`ledger_of_another_ratchet_halts` fails without the fix.

**Cost.** 33 bytes per call, and the record `head/replicas/ratchet`. A ledger of 0.3 gains it with its next announcement, and is not compared until then.
