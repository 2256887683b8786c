# Far nodes, a slow etcd leader, and the loss of a zone

## A slow leader

In a trial, etcd's leader was on a host with a round trip of 200 ms, and phones waited 69 s. etcd replaces only a leader that is silent.

| Who decides | Result |
|---|---|
| The leader's own host, from its reads through the quorum | It cannot tell whether the others are nearer to each other. In a cluster over three regions the role would circle |
| Any aggregator that finds the leader slow | One in a far region would move the role without end |
| **An aggregator that is near a majority of members, and far from the leader** | Two such aggregators are near each other, so they agree |

Each aggregator asks every member for its status every 5 s, and keeps the fastest of three replies. A leader is slow from 50 ms, and from four times the
latency of a majority. A second probe, 1 s later, must agree.

A slow disk does not show in that status. A linearizable read waits for the leader's syncs at every member alike, so it cannot show whether another disk is faster.
etcd's own histogram of syncs can. A scrape has about 120 kB, so an aggregator scrapes only for 30 s after a read that took 20 ms more than its round trip.
The mean sync between two scrapes is added to each member's latency, and the rule stays the same.

## A far aggregator

Release 0.4.0 gave about 65 receipts a second from an aggregator that was 125 ms from the other nodes. The guess was that this needed more concurrency.
It did not: certified batches had already removed the limit, since any number of them are in flight.

`cargo bench -p onesum --bench saturation -- far` offers 156 uploads of 20,000 values a second. Proxies add the delay, so TCP's windows do not see it.
One run of 20 s, on a development build at a load average of 40 to 60, receipted all 3,168 without a refusal. The p99 from last byte to receipt was 1.6 s, and the target is 2.5 s.

## The loss of a zone

`tests/system/test_zone_losses.py` puts each of three zones in a network namespace. 150 devices arrive each second with 8 values each, and the fault follows the 300th receipt.
Every device got its receipt and every sum was exact, in each run. These are the times from a device's arrival to its receipt, on a development build, with other work on the machine.

| Fault | p99 at a load average near 90, zone a | Near 250, zones a, b and c |
|---|--:|--:|
| Cut off | 4.5 s | 10.4; 10.4; 10.7 s |
| Powered off | 1.3 s | 21.9; 20.2; 16.1 s |
| Destroyed | 1.8 s | 1.7; 18.9; 19.5 s |

The target of 5 s is for full-size uploads on an idle machine, and these runs do not measure that. A power loss in this test keeps the writes that were not synced.

The first version of the scrapes stopped all commits over a link of 20 kB/s, which `test_ledger_links.py` showed. A congested link also makes reads slow, so each aggregator
fetched 120 kB from each member, which kept the link congested. A node now scrapes only while its round trip to most members is at most 20 ms.
