# A rise in latency limited a node to 16 uploads for good

**Found** by a model-run test of ingest. After the round trip to etcd and the stores rose by 120 ms, 194 of 1,100 devices got a receipt, and the round aborted.

**Cause.** The congestion probe compared each round trip with the shortest of the process's life. Every later probe was slow, so the node stayed congested.

**Fix.** Slow probes are judged in periods of 3 s. If a period had at most 16 uploads, or under half of an earlier period's bytes per second, the load is not the cause,
and its shortest round trip becomes the base.

A model-run test of that fix found its gap: 30 uploads that their own uplinks limit keep their rate too, and the idle node refused 89 of 90 others in 45 s. So if three quarters of the uploads remain
after two periods, the node admits a third more, once. If the bytes per second then rise by a sixth, nothing was saturated.

| Option, by reasoning | Why not |
|---|---|
| The minimum expires after a fixed time | Under a lasting overload the standing queue becomes the base, and admission then adds to it |
| Only the rule of 16 uploads | At full size, a thousand uploads take over a minute to drain to 16 |
| No more uploads than at the last fast probe | A node that loses half of its CPU looks the same, and would raise its base again and again |
| Half of the uploads, as for the window's target | Half as many TCP flows keep a link's queue just as full |

**Cost.** A rise still causes refusals for 3 to 15 s. A link that stays saturated for 6 s gets a third more uploads. If 16 uploads or the downloads saturate a link, its queue becomes the base until a probe is faster.

**Tests.** `a_lasting_delay_limits_the_uploads_only_if_they_explain_it`. On real processes, round 2 then had all 1,100 members after 26 s, against 25 s without the rise.
The test fails without the fix.
