# After eight closed rounds, no device could confirm a reboot

**Found** by a model's reading of [confirmations](power-loss-stalls-live-fleet.md).

**Cause.** Replicas announce eight rounds past their last outcome. With all of those closed, the open round had no announcement. So every node was unready, and served no nonce.

**Fix.** During a wait, such a node is ready, and presents the last announced round with no time left. Its clock stays stopped.
A separate request for the nonce was rejected: a load balancer sends nothing to an unready node, and apps of an earlier build would not make it.
Keeping the eighth round open at all times would have changed every backlog, to help a rare one.

**Test.** `devices_can_confirm_a_reboot_after_every_announced_round_has_closed`.

**Cost.** A `submit` in that state waits for the next round, instead of failing after its retry timeout.
