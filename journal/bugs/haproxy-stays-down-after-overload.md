# Behind HAProxy, intake stays at zero after an outage (open)

**Found by.** A model-run test of [the fixes to overload](../overload-collapse.md), on real processes.

**How it showed.** Three aggregators had one core. HAProxy 2.6.12, with OpenSSL 3.0 and `deploy/haproxy.cfg`, shared three with the replicas and the generator, at 160 phones a second and 1,000 values. The aggregators were paused for 30 s.
Receipts fell from about 180 a second to 0, and were still there 30 s later. Without the balancer they recovered, and without the pause they stayed. Release 0.5.0 collapsed in one of two similar runs.

**Cause.** Not proven. HAProxy takes 2.5 cores instead of 0.8, and the top of its profile is OpenSSL's big-number arithmetic. Its checks then time out in the handshake, so it keeps healthy aggregators marked as down.

**Tried.** Each ran once, on a machine that was busy enough to lower the rate before the pause, so none is ruled out.

| Change to the config | Receipts a second, before and 20 to 30 s after |
|---|---|
| None | 116; 0 |
| `tune.sched.low-latency` and `tune.maxaccept 1` | 151; 0 |
| No checks in the last backend | 147; 0 |
| `maxsslrate 400` | 104; 0 |
| `option abortonclose` | 120; 0 |
| Both of those, with `maxconn 600` for each server | 174; 48 |
| A 503 with `Retry-After` while every server is down | 123; 0 |
| That, with `abortonclose` and `maxconn 600` | 56; 0 |

**Next.** Count the handshakes on each side of the balancer, on idle cores. Then bound the side that dominates.

**Test.** None: the collapse depends on the spare CPU time.
