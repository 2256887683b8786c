# A power loss stalled a fleet that followed the Python manual

**Found by.** A model-run test of the clients.

**Symptom.** 600 of 1,200 devices uploaded before a power loss, and 600 after it. The round got no result until `onesum confirm`.

**Cause.** Only requests after the reboot count. The manual's device made none after its receipt: it waited for the next model file, which needs the result.

**Fix.** The manual has a device, `join_round`, which awaits its result and so confirms the service.

**Cost.** Each such device downloads and verifies the sum.

**Test.** `test_the_manual_s_device_counts_toward_the_end_of_the_wait_after_a_power_loss`, in which that device is the thousandth. It fails if the sample awaits the result without its device.

**What remains.** An app of 0.3.0 sends no confirmation, so only its uploads after the reboot count.
