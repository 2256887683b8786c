# Slow bodies without a credential locked out every device

A model-run test of intake found it.

**How it showed.** One client held `max_connections` requests to `POST TASK/witness`, with a byte on each every 2 s. None of 20 devices got a receipt.

**Cause.** The first read of any body made its connection an upload, which is never evicted. That assumed that a handler checks a credential first,
and two do not. Only silence had a timeout, so such a body could last 27 hours.

**Fix.** A handler now marks an upload itself, after its check. Every body but an update's also fails once it is 30 s behind a rate of 8 KiB/s: at the
aggregator, the launcher and the store. A fixed timeout would not fit both a 1 KiB assignment and a 1 GiB blob. An update keeps its own limits, which
are its round's close and the pace of a contended slot.

**Tests.** `slow_bodies_without_a_credential_are_evicted_for_an_upload` times out without the fix.
`a_body_times_out_at_a_byte_per_second_also_after_a_fast_start` checks the rate.

**Cost.** A trainer needs an uplink of 66 kbit/s. A witness or an assignment whose body breaks off gets the retryable `incomplete_body` instead of `bad_request`.
