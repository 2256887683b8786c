# One aggregator that got no bodies stopped every upload of a small task

**Found by.** A model-run test of the [upload groups](../upload-groups.md), before their release.

**Symptom.** The path to one aggregator dropped large packets, while its `/readyz` and its lookups answered. None of 45 devices had a receipt after 60 s, directly and through both load balancers.

**Cause.** The task had one group, at that aggregator. A client changed its route only after `overloaded` or `unavailable`, and stayed at a URL for three stalled sends. No upload succeeded, so the group count did not grow either.

**Fix.** A grouped upload leaves its URL, and changes its route, after one send that adds nothing to the prefix. It also changes its route after a failed lookup. Kotlin and Swift change the route in the same cases.

| Devices without a receipt after 60 s, of 45 | Before | After | 0.5.0, without groups |
|---|--:|--:|--:|
| Three URLs | 45 | 0 | |
| HAProxy | 45 | 6 | 20 |
| nginx | 45 | 7 | |

**What remains.** Each device first loses about 11 s. A load balancer hashes a new route to the same one of three aggregators a third of the time, and the stall timeout doubles, so about one device in nine needs over a minute.
An upload without a group keeps its route through such stalls, as in 0.5.0, since its prefix can be large. That is a [known issue](../../README.md#known-issues).

**Test.** `a_group_leaves_an_aggregator_that_gets_no_body`, and the two tests whose names start with `a_group_s_route_changes`.
