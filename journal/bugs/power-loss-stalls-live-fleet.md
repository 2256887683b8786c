# A power loss left results waiting for an operator

**Found** by a model-run test of [the wait after a reboot](snapshot-publishes-twice.md), which introduced it. 2,800 devices were live, and round 1 got no result until `onesum confirm`.

**Cause.** Only uploads ended the wait. Most selected devices had uploaded before the power failed, and the trainer assigns the next model only after the result.
The other devices did fetch the open round, but anonymously, so one poller without a witness would have passed for a fleet.

**Fix.** During the wait, the open round's reply has a nonce, and a check-in and `outcome_pending` point to it. Any enrolled device compares that reply with its witness, and signs the nonce.
`min_member_count` distinct devices end the wait. A device with a later witness sends that instead, which halts the task.

| Choice | Reason |
|---|---|
| The nonce is a hash of the replicas' boot nonces | A snapshot from an earlier wait may hold 999 confirmations, and a recorded request must not count again |
| The ids are in the ledger, one record for all requests that wait together | Three nodes that each counted in memory would never see 1,000 of 1,200 devices |
| The nonce is only in the open round's reply | A cached check-in has no certificate to compare |
| A device sends it whether or not it is selected or has uploaded, and remembers nothing | The request then depends on no data, which noise requires |
| A failure is ignored | No upload or check-in may depend on it. The next reply asks again. |
| A Flower server sends its nodes a train message that only asks for this | An idle node makes no request, and the mod sees only message types that the app has registered |
| Uploads still count | Devices of earlier builds send no confirmation |

A timeout was rejected, since nobody at all would then confirm a revert. An anonymous request would need anonymous credentials that still count each device once.

**Tests.** `rebooted_deployment_decides_once_enough_devices_have_polled` on real processes, `distinct_devices_confirm_the_latest_reboot_at_any_node`,
`only_a_service_that_follows_the_witness_gets_a_confirmation`, `test_the_server_has_idle_nodes_confirm_a_rebooted_service` for Flower, and the mobile binding's `each_transfer_confirms_once_unless_the_service_is_behind_the_witness`.
Each fails or hangs without its part of the fix.

**Cost.** Up to three more requests for each check-in during a wait, and up to 16 bytes per device and node in the ledger.
A confirmation names its device, and a hostile server can ask for one at any time. It so learns the address of a device that is not selected.

It missed [eight closed rounds](eight-closed-rounds-block-confirmation.md), [a mixed fleet](mixed-fleet-never-ends-wait.md) and [lost receipts](confirmation-ignores-receipt.md).
