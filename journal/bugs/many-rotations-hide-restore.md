# Many rotations in one round hid a restore of the ledger

**Found** once by a model-run test of the operator's commands, and reproduced in the aggregator's tests. A member joined, the receipt key was rotated and retired six times within the round, and the ledger was restored. The round stayed open without the member.

**Cause.** A ledger mark [lists the earlier keys](retired-key-hides-restore.md), but only the latest four. The watermark's key had dropped out, so it counted as a forgery.

**Fix.** A mark keeps first the keys that still sign a replica's watermark, and has room for eight, one for each round that can have a watermark.

**Test.** `a_lost_receipt_under_a_retired_key_aborts_its_round` now rotates ten times.

**Cost.** Up to 128 bytes more in a mark.
