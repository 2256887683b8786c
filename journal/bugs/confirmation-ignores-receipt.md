# Devices with lost receipts confirmed a reverted disk

**Found** by a model-run test of [confirmations](power-loss-stalls-live-fleet.md), and shown on a loop device. Round 1 was published with 2,000 members, and the disk was reverted to 1,000.
After the reboot the other 1,000 polled their result. Each confirmed the service, and round 1 got a second sum. Their uploads to round 2 had the same effect.

**Cause.** A witness holds only certificates. A member of the lost round may have none that the snapshot lacks: its evidence is its receipt, which the client did not keep.

**Fix.** The device file keeps the latest receipt. It goes in a header with each confirmation and upload, and with the witness of a round that has not opened.
During a wait the aggregator looks it up before the request counts. If its round has no outcome, lacks the entry, and is not marked as lost after a comparison with the replicas, the task halts.

| Choice | Reason |
|---|---|
| The aggregator compares, not the device | A lookup by the device can fail or precede the revert, while the upload still counts |
| A header, not a new document | Aggregators of earlier builds ignore it. The wait binds only honest aggregators, so it needs no signature. |
| A round that is marked as lost halts nothing | A restore of the ledger alone also loses receipts. [Only an operator](lost-round-hides-lost-receipts.md) ends that wait. |
| No check outside a wait | A stolen receipt key, also a retired one, could halt the task at any time |
| No check of a round with an outcome | A snapshot with the outcome has every receipt of that round. The check would load up to 480 member lists just after a power loss. |
| A failure to store the receipt is ignored | An error would hide that the update is saved |

**Tests.** `rebooted_snapshot_halts_once_a_device_with_a_lost_receipt_polls` on real processes, the aggregator's `lost_receipts.rs`, and the mobile binding's `confirmation.rs`. Each fails without its part of the fix.

**Cost.** One more write of the device file for each submission, and its version 6. 275 bytes for each upload. A witness of a later round names its device.
An app of an earlier build presents no receipt, and still counts: see [what remains](memory-image-publishes-twice.md).
No aggregator can tell it from a device that never had a receipt, since the reverted disk has lost every record of it. Counting only devices with a receipt would leave a fleet of old apps, or of new devices, waiting for an operator.
`an_app_that_presents_no_receipt_does_not_confirm_the_snapshot_that_lost_it` is the expected failure.
