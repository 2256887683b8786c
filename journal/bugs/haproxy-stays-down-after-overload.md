# Behind HAProxy, intake stayed at zero after an outage (reduced, and still open)

**Found by.** A model-run test of [the fixes to overload](../overload-collapse.md), on real processes.

**How it showed.** Three aggregators were paused for 30 s behind HAProxy 2.6.12, with OpenSSL 3.0 and `deploy/haproxy.cfg`. Receipts fell from about 180 a second to 0, and stayed there.
HAProxy's checks timed out in their handshakes, so it kept healthy aggregators marked as down. Release 0.5.0 collapsed in one of two similar runs.

**Cause.** A thread of HAProxy does all handshakes in one queue without a bound: those with devices, with aggregators and of checks. Once that queue took over 3 s, every handshake was for a peer that had left, and that peer's retry added another.
The counters showed three sources.

| Source | Count |
|---|---|
| The waiting devices kept their connections, and each retry after the pause started a handshake with an aggregator | 964 a second, against 4 before the pause. The run queue reached 3,805. |
| With a fifth of its descriptors open, HAProxy keeps no idle connection to a server | No reuse in 600 sequential requests |
| The devices then timed out and connected again | 250 connections a second, of which at most 32 finished their handshakes |

**Fix.** The config bounds the queue, and not a rate.

- A thread closes a new connection that is 128 ahead of the newest finished handshake.
- It answers 503 while 64 of the requests that it forwarded in this second wait for a connection.
- Idle connections to the aggregators are kept at any number of descriptors.

HAProxy had one thread, on a host with a load average of 380 to 620. The load was 80 phones a second, and each row is one run.

| Config | Receipts a second in each 5 s after the pause | Longest run queue | Fewest of nine servers up |
|---|---|--:|--:|
| Earlier | 2, 0, 0, 0, 0, 0 | 3,805 | 0 |
| Reuse, and a bound of 256 for devices | 15, 9, 16, 63, 31, 9 | 2,986 | 0 |
| Bounds of 128 and 128 | 70, 185, 37, 219, 190, 155 | 709 | 0 |
| Bounds of 128 and 64 | 93, 97, 141, 102, 88, 201 | 295 | 9 |

At 100 phones a second, the last config gave 24, 133, 137, 170, 251 and 250. The shipped nginx, unchanged, gave 16, 200, 186, 217, 243 and 268, and a `keepalive` of 1,024 changed little.
At a load average of 680, nginx already carried only 103 of 170 phones a second before the pause, and 53 to 180 from 10 s after it. These runs did not check their sums.

**The first script confirms the fix only in part.** It gives HAProxy three threads and 160 phones a second, which need 0.8 cores. At a load average of about 300, other jobs left HAProxy 0.5 to 1.0 cores in all.

| Run with the new config | Receipts a second: before, and in each 10 s after | Servers marked down |
|---|---|--:|
| Pause | 218; 116, 107, 39 | 16 |
| Pause, twice | 7; 0, 6, 75. And 6; 2, 2, 33 | 13; 18 |
| No pause | 45; 145, 104, 100 | 15 |

So the bounds do not keep the checks passing when each thread gets only a fifth to a third of a core. They are counts, and such a thread probably needs over 3 s for them.

On four cores of its own, the script gave these rates. Each figure is one run.

| Config and fault | Receipts a second: before; 20 to 30 s after |
|---|---|
| Earlier, pause | 189; 0 |
| New, pause | 194; 110. And 179; 85 |
| New, shortage of the aggregators' CPU | 193; 182 |

So intake no longer stays at zero, but it does not return in full. In each 10 s after the pause it was 130, 108 and 110, and in the other run 160, 108 and 85. The script ends there, so it may fall further. The cause was not examined.

**Cost.** A burst of over 128 connections at one thread is partly closed, and those devices retry after 0.1 s. A thread whose fastest device needs 250 ms for a handshake takes 500 connections a second.
An aggregator that drops packets counts towards the 64 until its check fails. So for some seconds, a thread that sends it more requests than that refuses others too. Neither cost was measured.

**Rejected.**

| Option | Why |
|---|---|
| `maxsslrate`, `tune.maxaccept 1`, `abortonclose`, no checks, `Retry-After` while all servers are down | Each still gave 0 receipts. None bounds the handshakes with the aggregators. |
| `maxconn 600` for each server, with `maxsslrate` and `abortonclose` | 48 receipts a second. It also limits slow uploads and long polls. |
| A limit on the unfinished handshakes | Not built. A device that vanishes would count for 60 s, so a few would keep all others out. |
| Session tickets at the aggregators | Not built. Cheaper handshakes only raise the rate at which the queue grows without end. |

**Test.** `tests/system/test_balancer_overload.py` counts the handshakes of each source. All three tests fail with the earlier config.
