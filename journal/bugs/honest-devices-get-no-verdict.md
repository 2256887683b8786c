# Honest devices got no verdict

## Stalling devices kept one out for a whole round

**Found** in the journal of [slow uploads](../slow-uploads.md), and shown by a test of staging.

**Cause.** A freed slot went to whichever request came next. Devices that arrived later and retried faster took every one.

**Fix.** Once a device's refusals span 5 s, one of the free slots is kept for it, in the order of first refusals. A stalling device is suspended after its turn, so the wait is bounded by the devices that came earlier.
A reservation for every refused device was rejected by reasoning: most go to another node, and their slots would stay idle.

A model-run test of that fix found that the real client never used its slot: the reservation lasted 10 s, and `Retry-After` was 30 s. The devices at the front are now told to return at once,
which `a_refused_device_is_told_to_retry_before_the_deadline` checks.

**Cost.** Up to one slot in 32, and at least one, stays idle for 10 s after its device's last request.

**Tests.** `a_device_that_keeps_retrying_gets_a_slot_among_stalling_ones` and `a_slot_is_reserved_only_briefly_and_only_for_a_device_that_has_returned`.
Both tests fail without the fix.

## Saturation and a slow node

Each row is one run of `onesum simulate` on four shared cores.

| Case | Receipt | `round_closed` | Neither |
|---|---|---|---|
| Three times the staging capacity, 5% stalling, a round of 90 s; phones retry for 120 s | 770 | 1,619 | 0 |
| The same; phones retry for 35 s | 551 | 11 | 1,827 |
| Behind HAProxy, one of three aggregators runs for 10 ms in every 500 | 1,994 | 6 | 0 |

So a phone lacked a verdict only where it gave up before the close. That probably explains [run 4](../tenfold-phones.md), whose phones retried for the generator's 120 s in rounds of 180 s.
A real client retried for 300 s by default, and a round of 180 s can be extended to 360 s. No server can give a final refusal before the close, since another node may still commit the upload.

**Fix.** Only an open round refuses an upload as `overloaded`, so that reply now restarts the timeout, and the close ends the upload. This was first rejected, since a server could then hold a call without end.
But it already can, by announcing a round without time left. A caller that has lowered `outage_timeout` has asked to fail sooner, and still does.

A phone counts such refusals only up to 18 failures. A body of under 1 MiB then spent the send budget instead, so it too is probed once refusals have cost 1 MiB.

**Cost.** With default settings, an overloaded `submit` lasts as long as its round, up to an hour. The first version had no such bound. A model's review found that an aggregator refuses for overload
before it checks its readiness, so an outage could hold a call without end. `an_endless_overload_ends_an_upload_after_an_hour_and_the_outage_timeout` covers that.
The aggregator now [reports the outage](overloaded-upload-outlasts-outage.md) too.

**Tests.** `an_upload_gets_a_verdict_after_an_overload_of_over_five_minutes`, `an_overloaded_upload_fails_after_a_lowered_timeout_or_a_later_outage` and
`overloaded_upload_lasts_until_its_verdict_unless_the_app_lowers_the_limit` failed before the fix.

**Not tried.** Run 7's link, which dropped packets without queueing them. Admission still does not see that, so slow phones can lose their slots and send again.
