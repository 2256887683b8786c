# One misrouted URL ended a mobile upload

**Found** by a model-run test of clients, with an HTML 404 at one of two URLs.

**Cause.** The cursor counted invalid replies, and an upload's valid replies did not reset the count.

**Fix.** It keeps the URLs whose latest failure was an invalid reply, and fails when that is all of them. They are not skipped, since a captive portal ends.

Trying the Rust client's other faults in the cursor found two more. An unready origin behind a cache was never bypassed: now each aggregator is asked once after
eight such errors. And with 12 URLs, 36 failures took under a minute: the backoff now doubles after at most three.

**Cost.** In a total outage, a device with a cache sends about a quarter of its retries to three aggregators.

**Test.** `one_misrouted_url_does_not_end_an_upload`, `unready_origin_of_a_cache_is_bypassed_with_one_request_to_each_aggregator`,
`transfer_outlasts_three_minutes_whatever_the_url_count`.
`one_misrouted_url_does_not_end_an_upload` fails without the fix.
