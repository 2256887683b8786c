# Behind HAProxy, intake stayed at zero after an outage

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

**First fix.** The config bounded the queue, and not a rate.

- A thread closed a new connection that was 128 ahead of the newest finished handshake.
- It answered 503 while 64 of the requests that it forwarded in that second waited for a connection.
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

**That fix was incomplete.** The first script gives HAProxy three threads and 160 phones a second. On four cores, intake was 194 and 179 a second before the pause, and 110 and 85 from 20 to 30 s after it.
The CPU time of each process, HAProxy's counters and a profile showed two causes.

- **The script's generator.** It takes 1.4 of the three cores that it shares with HAProxy and the replicas, so those are 92 to 97% busy before the pause. Afterwards its retries take up to 1.8.
  With the generator on other cores, one thread on one core returned to the whole load within 15 s.
- **The bounds were counts.** With a third of a core, a thread needs 1.5 s for 128 handshakes, and a handshake needs several passes over the queue. So checks and connections to the aggregators timed out after 3 s.
  Three such threads also started 362 handshakes a second with the aggregators. This collapse needs no starved generator, and did not end.

A handshake cost 4 ms here, of which 84% was in libcrypto. This host's OpenSSL prefers P-384. The config leaves the choice of groups to the host, since a cheaper one only raises the rate at which the same happens.

**Second fix.** Both bounds now follow the handshakes that the thread has finished in the last second, and are at least 32. The bound for requests is half of that rate, and the one for devices three quarters.
The rows with new bounds in the next table had half for both.

In these runs the balancer had one core, and the generator three others. The host's load average was 170 to 1,000, which changed a core's speed by a third. Each row is one run, and none checked its sums.

| Balancer | Share of its core before | Receipts a second: before; in each 10 s after a pause of 30 s | Fewest of nine servers up, from 10 s |
|---|--:|---|--:|
| Three threads, bounds of 128 and 64 | 77% | 149; 64, 37, 0, 0, 0, 0 | 0 |
| **Three threads, new bounds** | 77% | 146; 235, 320, 255, 206, 154, 153 | 9 |
| One thread, bounds of 128 and 64 | 91% | 192; 53, 342, 389, 200, 228, 219 | 9 |
| **One thread, new bounds** | 84% | 174; 179, 231, 215, 224, 209, 188, 192 | 9 |
| The same, already saturated | 100% | 199; 131, 211, 173, 176, 167, 204, 176, 191, 157 | 9 |
| nginx, unchanged, one worker | 69% | 184; 73, 157, 235, 200, 189, 253 | |
| nginx, unchanged, three workers | 70% | 145; 24, 171, 195, 191, 191, 179 | |

On the first script's four cores, which were saturated before the pause, the new bounds gave 158; 122, 124, 92, 146, 137, 175, with all servers up. The earlier ones gave 186; 109, 77, 48, 130, 81, 54, with as few as two.

**Half was too little for slow links.** Of 150 connections a second that each finished their handshake after 0.6 s, one thread took 53, and the earlier config all. With 0.3 s, or with a tenth at 0.1 s, it took 147 to 150.
With three quarters it took 128 in the second 5 s. That share also recovered, with all servers up from 5 s:

| Three quarters for devices | Share of its core before | Receipts a second: before; in each 10 s after |
|---|--:|---|
| One thread | 59% | 173; 179, 297, 286, 254, 289, 280 |
| Three threads | 55% | 142; 289, 363, 222, 150, 145, 154 |
| Four threads | 82% | 201; 341, 522, 364, 206, 204, 212 |
| Four threads with half, run at the same time | 79% | 199; 222, 278, 147, 297, 332, 312 |

**Cost.**

- An idle thread closes the part of a burst that exceeds 32 connections, instead of 128. Those devices retry after 0.1 s. On slow links, [their calls can fail](haproxy-fails-burst-on-slow-links.md).
- A rate grows only while the fastest devices need under 0.75 s for a handshake. If all need 1 s, a thread should take 32 connections a second, instead of 128. With faster devices, it no longer has a highest rate.
- An aggregator that drops packets counts towards the second bound until its check fails. So for some seconds, a thread that sends it more requests than that refuses others too.
  With one of three paused at 135 phones a second, the new bound refused none. With zones, [it does](haproxy-fails-phones-of-hung-zone.md).
- A saturated balancer closes about eight connections for each that it takes. That was about 2% of its time here, and is more where handshakes are cheaper.

**Rejected.**

| Option | Why |
|---|---|
| `maxsslrate`, `tune.maxaccept 1`, `abortonclose`, no checks, `Retry-After` while all servers are down | Each still gave 0 receipts. None bounds the handshakes with the aggregators. |
| `maxconn 600` for each server, with `maxsslrate` and `abortonclose` | 48 receipts a second. It also limits slow uploads and long polls. |
| A limit on the unfinished handshakes | Not built. A device that vanishes would count for 60 s, so a few would keep all others out. |
| Counting the requests that wait for a connection over 10 s, instead of 1 s | With the earlier bounds, 3 to 122 receipts a second, and the checks still failed. With the new bound for devices, the checks passed, but requests were refused although few connections were being opened. Probably a request that its device abandons stays in the count. |
| Session tickets at the aggregators | Not built. Cheaper handshakes only raise the rate at which the queue grows without end. |

**Test.** `tests/system/test_balancer_overload.py` counts the handshakes of each source. All three tests fail without the first fix, and the two of bursts without the second.
