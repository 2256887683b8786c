# Bounding connections without letting silent ones starve phones

## Problem
An aggregator holds thousands of slow uploads, so its connection limit is high and its timeouts are long. A peer
that opens connections and sends nothing could hold every slot for 30 s at a time, at no cost.

## Options
These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Stop accepting at the limit | About 550 silent connections a second fill 16,384 slots for good. |
| Shorter timeouts | They fail the slowest phones first, also when slots are free, and that biases the model. |
| A limit per source address | Carrier NAT and load balancers put many phones behind one address. |
| Evict the oldest connection | The oldest is the slowest honest upload. |
| Evict the newest idle connection, or any idle one at once | Under honest overload, each new connection evicts the last before it has sent its request. |
| Evict the connection that has waited longest for its peer, after a grace period | Chosen. |

## Choice
A connection is a candidate after 2 s without a request, or 10 s without progress in a body. Filling the default
limit with silent connections then takes 8,192 new ones a second, and even so a phone only waits its turn in the
listen queue. A transfer enters the shared queue only once its stall timer fires, so the data path never takes that lock.

A connection becomes idle when its response has been flushed, not when hyper drops the response body: hyper
takes a one-chunk body at once, so the earlier event would expose a 16 MB download to eviction.

## Peers that are busy but useless
At first a transfer that progressed was never evicted. Uploads need a credential before their body is read, which
bounds them per device. Downloads and long polls do not: 800 polls of 20 s a second would have held every slot.

| Option | Why not |
|---|---|
| A minimum download rate | The kernel's send buffer already hides rates under a few KB/s, and a higher floor fails honest phones. It does nothing about polls. |
| Evict any request that has run for 10 s | A peer would poll for 9 s at a time. |
| Evict a connection that has been busy for 10 s without an upload, if none is idle or stalled | Chosen. A download resumes by range, and a poll is repeated. |

## Memory under churn
3,000 silent or partial connections, each reopened as soon as it was evicted, against `max_connections = 1500`; dev
profile, 32 cores, one run each. The aggregator starts at about 25 MiB resident. It first looked like a leak, since it grew by
10 MiB a second and broke a test's memory cap, but it levels off: each thread's arena keeps its own peak.

| glibc setting | Resident MiB after 6 s | 36 s | 72 s |
|---|---|---|---|
| Default | 145 | 238 | 249 |
| `MALLOC_MMAP_THRESHOLD_=131072` | 132 | 189 | 220 |
| `MALLOC_ARENA_MAX=2` | 97 | 128 | 127 |

The default stays, because the cost of fewer arenas to ingest was not measured.

## Memory in a stampede
With a 250 MB staging budget, an aggregator peaked at 541 and 600 MB in `scenarios/stampede.toml`, on 32 cores. `malloc_stats` near
the peak of a later run, on 12 cores and with 1,702 open descriptors, gave 117 MB in use beside staging, or 69 KB a connection, and 40 MB free in 51 arenas.
That run peaked at 444 MB. I guessed that refused uploads held the socket's 128 KiB read buffer, and cut reads outside a burst to 4 KiB.
The peak did not move (441 to 448 MB): the rest is rustls's and hyper's own buffers.
