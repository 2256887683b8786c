# After eight closed rounds, no device can confirm a reboot

**Found** by a model's reading of [the devices' confirmation](bug-power-loss-stalls-live-fleet.md), and reproduced in the aggregator's tests. It is open, and no fix has been tried.

**Cause.** The nonce comes with the open round, and the enclave announces only eight rounds without an outcome. If all eight had closed before the reboot, no round is open. The results then wait for `onesum confirm`.

**Fix to try.** Serve the nonce and the latest outcome in a reply of their own, which needs no announcement.

**Test.** The expected failure `devices_can_confirm_a_reboot_after_every_announced_round_has_closed`.
