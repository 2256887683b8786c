# At the limit of connections, reconnections kept intake low

**Found by.** A model-run test on separate machines, which raised the load until the service failed: [run D11](../zones-at-scale.md).

**How it showed.** With 800,000 phones a round and a zone cut off, intake fell to about 1,000 of 3,700 uploads a second. The aggregators were at `max_connections`, and still held 18,000 sockets or more a minute after the deadline.
One host shows the same with a `max_connections` of 200, once two replicas have paused for 15 s.

**Cause.** At the limit, each new connection evicted the oldest one without an upload, as soon as those were over a sixteenth of all. A connection's lifetime was thus that number divided by the rate of new connections.
Above some rate, connections were closed after their handshakes but before their uploads began, and each such phone returned and raised the rate.

**Fix.** A connection that has had its handshake is safe for 2 s, and for 2 s more after its first response. If no connection can be evicted, the new one is closed before its handshake.
Connections that still wait for a handshake are evicted first. A closed connection also tells the round's clock that uploads were lost.

Health checks and requests for metrics waited behind the phones' handshakes. Peers with a private address now get every second handshake, and the last free slots.

Three aggregators shared one core, at 160 phones a second and a load average of 260 to 410. Each row is one run, and its sums were not checked.

| Build | Receipts a second in each 5 s after the pause | Connections a second at the end | Requests for metrics without a reply, of 30 |
|---|---|--:|--:|
| Earlier | 52, 118, 70, 140, 88, 146, 94 | 7,525 | 7 |
| Fixed | 151, 174, 278, 544, 255, 195, 197 | 191 | 13 |
| Fixed, and phones with a public address | 123, 267, 216, 401, 392, 203, 169 | 193 | 0 |

The run on separate machines was not repeated.

**Cost.** A flood that finishes its handshakes now holds each slot for 2 to 4 s, where it used to displace only itself. To fill 15,000 slots it needs about 4,000 handshakes a second, which also take a core.
Where phones have private addresses too, as behind a proxy that hides theirs, health checks have no priority.

**Rejected.** A new connection could wait in the listen queue instead. That queue is first in, first out, so every phone would get its handshake just as it gives up.

**Test.** `at_the_limit_a_finished_handshake_is_used_before_another_starts` counts 64 handshakes for 64 slots, and 192 without the fix. `a_health_check_does_not_wait_behind_devices` checks the order of the turns.
