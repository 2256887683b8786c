# A rise in latency limited a node to 16 uploads for good

**Found** by a model-run test of ingest. After the round trip to etcd and the stores rose by 120 ms, 194 of 1,100 devices got a receipt, and the round aborted.

**Cause.** The congestion probe compared each round trip with the shortest of the process's life. Every later probe was slow, so the node stayed congested.

**Fix.** Slow probes are judged in periods of 3 s. If a period had at most 16 uploads, or under half of an earlier period's bytes per second, the load is not the cause,
and its shortest round trip becomes the base.

| Option, by reasoning | Why not |
|---|---|
| The minimum expires after a fixed time | Under a lasting overload the standing queue becomes the base, and admission then adds to it |
| Only the rule of 16 uploads | At full size, a thousand uploads take over a minute to drain to 16 |
| Half of the uploads, as for the window's target | Half as many TCP flows keep a link's queue just as full |

**Cost.** A rise still causes refusals for 3 to 10 s. If 16 uploads or the downloads saturate a link, its queue becomes the base until a probe is faster.

**Tests.** `a_lasting_delay_is_congestion_only_while_the_load_can_explain_it`. On real processes, round 2 then had all 1,100 members after 26 s, against 25 s without the rise.
