# Stalling devices kept an honest one out for a whole round

**Found** in the journal of [slow uploads](slow-uploads.md), and shown by a test of staging.

**Cause.** A freed slot went to whichever request came next. Devices that arrived later and retried faster took every one.

**Fix.** Once a device's refusals span 5 s, one of the free slots is kept for it, in the order of first refusals. A stalling device is suspended after its turn, so the wait is bounded by the devices that came earlier.
A reservation for every refused device was rejected by reasoning: most go to another node, and their slots would stay idle.

**Cost.** Up to one slot in 32, and at least one, stays idle for 10 s after its device's last request.

**Tests.** `a_device_that_keeps_retrying_gets_a_slot_among_stalling_ones` and `a_slot_is_reserved_only_briefly_and_only_for_a_device_that_has_returned`.
