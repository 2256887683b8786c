# An idle HAProxy fails a burst of devices on slow links (open)

**Found by.** A model-run test of [the bounds that follow a thread's speed](haproxy-stays-down-after-overload.md), which caused it.

**How it showed.** A thousand devices with a round trip of 0.6 s called at one moment, through one thread. In two runs, 361 and 459 calls failed after their 15 s, while HAProxy used 14% of a core.
The earlier config failed none. With 0.25 and 0.4 s, none failed, but the burst took 15 to 16 s. Nothing confirmed is lost.

**Cause.** The bound starts at 32, and grows with the finished handshakes. The devices back off and return in waves, between which that rate decays. The config cannot tell slow links from a slow thread.

| Option | Result |
|---|---|
| A least bound of 64 | 200 calls still failed, in one run |
| The earlier bound of 128 | A thread that is short of CPU then stays at no intake after an outage, which is worse |
| Adding the connection's `fc_rtt` to the bound's time | Not tested, since the test host's kernel cannot delay packets |

**Test.** `test_an_idle_balancer_takes_a_burst_of_slow_handshakes`, an expected failure. It shows the closed connections, not the failed calls.
