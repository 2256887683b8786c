# Ten times the phones, on separate machines

## Problem

Release 0.2.0 collapsed at 400,000 phones x 20,000 values: 58% of one generator's on-time phones got a receipt, after a median of 35 s. The target is 99.9% with a
p99 of 1.5 s and one replica down, on 3 aggregators and on 128.

## Method

Zen 5 virtual machines on a tunnelled network, which lost 5 to 10% of their CPU time to their hosts. `scenarios/full-size.toml` with `--max-clients 400000` and 1% downloads: 180 s rounds,
30% dropouts, 1% faulty phones, TLS. Three replicas had 4 cores each, and the fourth was killed before the load. Three 4-core machines each had a store and an etcd member.
Five 8-core machines were generators. The aggregators had three 8-core machines, or eight with 16 processes of two threads each.
Every run is below, and none was repeated. Runs 2 and 3 are of f705447 shortly before its rebase, and so is run 4. The others are of f7ccbb6. Runs 5 to 7 ran at once on disjoint machines, as did runs 8 and 9.

## 20,000 values

Every sum was exact, with about 284,000 members, and no faulty phone was accepted. A pair is two consecutive rounds.

| | Run 2 | Run 5 | Run 3 | Run 6 |
|---|---|---|---|---|
| Aggregators | 3 | 3 | 128 | 128 |
| On time with a receipt, % | 99.99 | 100; 100 | 100 | 99.99; 100 |
| Last byte to receipt, p50, s | 0.25 | 0.25; 0.23 | 0.76 | 1.26; 0.95 |
| The same, p99 | 0.65 | 0.55; 0.48 | 1.35 | **3.4; 18.9** |
| Excess wait, p99, s | 1.5 | 1.5; 1.4 | 2.1 | 4.3; 47 |
| Generator lag, p99, s | 0.9 | 0.8; 0.6 | 1.0 | 3.3; 36 |
| Deadline to result, s | 1.2 | 2.2; 1.9 | 3.5 | 6.4; 2.0 |
| Ledger reads, writes per node and second | 19.9, 12.4 | 27.9, 12.8 | 3.5, 1.1 | 12.1, 1.0 |
| Watch messages per node and second | 37 | 38 | 134 | 123 |
| kB/s that a node reads from the ledger | 588 | 589 | 533 | 614 |
| Aggregators, ms per update at the plateau | 4.2 | 3.9 | 9.0 | 9.8 |
| Replicas, launchers | 1.6, 0.32 | 1.6, 0.32 | 1.7, 0.40 | 1.6, 0.37 |
| etcd, stores | 0.40, 0.11 | 0.40, 0.10 | 1.25, 0.47 | 1.23, 0.50 |

Run 1 had three aggregators and predates the commit pipeline. It published 283,974 members after a mean of 0.13 s for a receipt at the servers. I ended it while the
generators still waited for their downloads, so it has no report and its sum was not checked.

**Three aggregators meet the target.** Storing the member list takes 1.7 to 1.9 s of run 5's time to the result.

**128 do not, at f7ccbb6.** A node's requests do not grow with the node count, but it gets a message for every other node's batch.

- After the first outcome of run 6, every etcd member used 2.3 to 3.0 cores for about 45 s while its traffic fell. Intake dropped to a third, 410,000 requests got `unavailable`, and the round
  took 39 s longer. I suspect the deletion of the round's log under 128 watches, and did not confirm it. Run 3 had no second round to show this.
- One member sent 60 MB/s, and the others 5 to 10. A ledger call took 175 ms on average, against 11 ms with three nodes.
- A node's reads tripled between the builds, probably through admission's congestion probe.

## 2,000,000 values

These runs were to size a larger one, with 13,000 phones in each of two rounds and all four replicas. The second rounds had a round trip of 80 ms and 0.3% loss.
The sums were exact, but **both runs failed,** since some honest phones got neither a receipt nor a final refusal.

| | Run 4 | Run 7 |
|---|---|---|
| Aggregators | 4 of 4 cores and 16 GB, default budget | 3 of 6 cores, a budget of 21,000 MiB |
| Limit | 2.4 GB of staging each | The network, at 280 to 330 MB/s each |
| On time with a receipt, % | 75; 76 | 79; 76 |
| The same in the slowest tenth | 72; 73 | 28; 25 |
| Last byte to receipt, p99, s | 1.45; 1.60 | 25; 32 |
| Resent, GB | 0; 0 | 26; 22 |
| Deadline to result, s | 1.8; 1.7 | 2.3; 2.1 |

Run 4 was my sizing error, and shows the intended response to overload. Run 7 does not: the tunnel dropped packets, admission let nearly every phone in at once, and
slow phones then lost their slots. I had expected 400 MB/s a machine from [earlier measurements](separate-machines.md#sizing). The tunnels cost 5 to 8 core-seconds per GB at each end.

Runs 8 and 9 had one round of 10,500 phones on four aggregators of 4 cores with a budget of 14,500 MiB, which is 210 MB/s each. Both passed, with exact sums.

| | Run 8 | Run 9: 80 ms and 0.3% loss |
|---|---|---|
| On time with a receipt, %; in the slowest tenth | 100; 100 | **99.2**; 96.7 |
| Last byte to receipt, p50 and p99, s | 0.87, 1.50 | 1.04, **3.8** |
| Excess wait, p99, s | 2.0 | 24 |
| Deadline to result, s | 1.3 | 1.3 |
| Aggregators, ms per update at the plateau | 33 | 33 |

Run 9 misses its targets of 99.9% and 2.5 s, and I did not find why. Its servers were under half busy. Packets were up to 60,000 bytes, so a loss is rarer and larger than on a real network.
