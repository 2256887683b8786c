# With zones, a hung aggregator makes HAProxy fail some calls (open)

**Found by.** A model-run test of [the bounds that follow a thread's speed](haproxy-stays-down-after-overload.md), which made it more frequent.

**How it showed.** The only aggregator of the balancer's zone was paused, under 80 devices a second with a round trip of 0.3 s and one URL. In two runs, 12 and 22 of 800 devices failed after their 15 s.
With the earlier bounds, 2 and 0 did. Nothing confirmed is lost.

**Cause.** This is inferred from the counters. All requests go to the hung aggregator until two checks have failed, which takes up to 9.5 s. They fill the bound of waiting requests, so the others get 503.
The retries then arrive together, and meet both bounds.

**Attempt.** With a check every second, none of 800 failed, in two runs. But `inter` also bounds a check's handshake, and a saturated thread's queue takes almost that long. That was not run under overload, so it was not kept.

**Test.** `test_a_hung_aggregator_causes_no_refusals`, an expected failure. It shows the refusals of a burst, not the failed calls.
