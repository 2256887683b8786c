# Which etcd member a node uses

## Spreading

With 128 nodes on separate machines, the leader served 103 watches and sent 59 MB/s, and the followers 5 and 9 MB/s. A client took the first member
that answered and never left a working one. Now each client ranks the members at random, and checks every 5 s whether a better rank answers promptly.
A rank by node index would be exactly even, but the ledger's client has no index. The cost is 50 to 100 ms when a client starts or its member dies.

## A saturated link

On a link of 80 kB/s the client abandoned commits and sent them again until none got through. A probe waited behind the commit on its connection while the
idle members answered, and fixed timeouts of 3 s then replaced connections whose handshakes joined the same queue.

Probes now have their own connection, and their timeout is four times the longest recent latency. Counting a connection's bytes as progress was rejected on paper:
a member that is cut off from its peers still sends HTTP/2 acknowledgements.

One client committed in a loop for 40 s, beside reads and small commits, through one queue of 80 kB/s for all three members. One run each, on a loaded host:

| Commit | Share of the link in applied commits, before | After |
|---|---:|---:|
| 100 kB | 96% | 96% |
| 200 kB | 93% | 93% |
| 400 kB | 12%; 6 of 7 failed | 75%; 2 of 8 failed |

**The saturation benchmark's storage case can still collapse.** At a load average of 95 to 135 it did so at five times the capacity in two of two runs
with both changes. Its generator lagged in those runs, and the link's proxy shares that process, so the cause is open. At twice the capacity and a load
average near 70, side by side, the old client got 93% of the capacity and the new one 112%. At five times, neither logged a failed step, but both
missed the target, with 30% and 18%: some phones arrived up to a minute late, which lengthens the measured span. A call still fails after 8 s, whatever its size,
and no limit on a batch follows the link's rate.
