# An old announcement used up an update

**Found** by a model-run test of clients: `hasTimeForUpload` was true 20 s after an 8 s round was announced.

**Cause.** `OpenRound` kept the remaining time of the reply.

**Fix.** The binding subtracts the reply's age, and preparing throws `NotSelected` once the announced deadline has passed. A monotonic clock alone, the first
idea, stops while a phone sleeps and misses the time for which iOS holds a reply. So the age is the greater of that and the wall time since the request,
which its id carries. The Rust client asks at once, and its simulation must not read real clocks, so it only gained `OpenRound::subtract_age`.

**Cost.** The age includes the round trip. A request id has version 2; version 1 is still read.

**Test.** `announcement_ages_before_and_after_its_reply_is_handled`, `request_id_of_version_1_is_still_read`.
`announcement_ages_before_and_after_its_reply_is_handled` fails without the fix.
