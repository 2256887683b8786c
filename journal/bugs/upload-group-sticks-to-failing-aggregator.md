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

**The last devices.** A load balancer hashes a new route to the same one of three aggregators a third of the time, and the stall timeout doubled, so about one device in nine needed over a minute.
A grouped upload's first four stalls now keep the first timeout. Behind HAProxy, 0 of 45 devices then lacked a receipt after 60 s, in one run. Each device still loses about 11 s for each route that fails.

The same for uploads without a group failed `a_slow_link_finishes_when_a_load_balancer_hides_its_progress`, with 7 sends instead of 3. So their timeout still doubles. A grouped upload pays those four sends behind such a balancer, but has at most 2 MiB.

**Uploads without a group** kept their route through such stalls, as in 0.5.0. They now change it after a send that leaves no prefix, and after three that add nothing to one, since a prefix can be large. That was tested only against the mock service.

**Test.** `a_group_leaves_an_aggregator_that_gets_no_body`, and the two tests whose names start with `a_group_s_route_changes`; `a_group_tries_five_routes_within_a_minute` and `an_upload_without_a_group_changes_its_route_after_sends_without_progress`.
