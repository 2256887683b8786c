# One URL's `Retry-After` kept a phone from its healthy URLs

**Found by.** A model-run test of the Swift binding, on real processes.

**How it showed.** One of two URLs answered 503 with `Retry-After: 120`. The job sent its next request a minute later, and missed its round.

**Cause.** The mobile binding applied that header to its next request, whichever URL got it.

**Fix.** A request to another URL waits only until that URL's own backoff has ended. After `overloaded` the header still applies to all, since the aggregators share their replicas and stores.

**Test.** `the_retry_after_of_an_unavailable_url_delays_only_that_url` in `onesum-mobile`. `delay_follows_a_bounded_retry_after` had asserted the bug; it now checks the same bounds with `overloaded`.
