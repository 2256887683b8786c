# A device that obeyed `Retry-After` never got its reserved slot

**Found by.** A model-run test of [the reservations](honest-devices-get-no-verdict.md), with the real client.

**How it showed.** Among 40 stalling devices, an honest one got no receipt in 100 s, while about 150 later ones got a slot.

**Cause.** A reservation lasted 10 s, and the same refusal told the device to wait up to 30 s. The unit test's device retried every second.

**Fix.** The devices at the front of the queue get `Retry-After: 0`.

**Cost.** Those few devices retry at the client's own backoff.

**Test.** `a_refused_device_is_told_to_retry_before_the_deadline`.
