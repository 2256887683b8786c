# Ten times the phones, on separate machines

## Problem

Release 0.2.0 collapsed at 400,000 phones x 20,000 values: 58% of one generator's on-time phones got a receipt, after a median of 35 s. The target is 99.9% with a
p99 of 1.5 s and one replica down, on 3 aggregators and on 128.

## Method

Zen 5 virtual machines on a tunnelled network, which lost 5 to 10% of their CPU time to their hosts. `scenarios/full-size.toml` with `--max-clients 400000` and 1% downloads: 180 s rounds,
30% dropouts, 1% faulty phones, TLS. Three replicas had 4 cores each, and the fourth was killed before the load. Three 4-core machines each had a store and an etcd member.
Five 8-core machines were generators. The aggregators had three 8-core machines, or eight with 16 processes of two threads each.
Every run is below. Runs 10 to 12 name their own machines and commits. Runs 2 and 3 are of f705447 shortly before its rebase, and so is run 4. Runs 5 to 9 are of f7ccbb6. Runs 5 to 7 ran at once on disjoint machines, as did runs 8 and 9.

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

## Run 10: 40,000 phones under faults

Four consecutive rounds at bfbf9ab. `docs/performance-cluster.md` at commit 3104aaf8 has the machines and the tables of runs 10 to 12. Each ran once, and passed with exact sums.

- **The clean round had the second worst p99, 4.2 s.** All 15 generators saw 3.4 to 4.8 s, so the cause was at a server. One aggregator lost up to 2.3 of its 4 cores to its host, and took in 50 to 150 MB/s for over a minute.
  It refused 647 requests, and the others none. Admission thus moved the load, but the uploads that were already there waited.
- **Run 9's tail did not recur:** with 80 ms and 0.3% loss the p99 was 1.70 s, and the longest wait 2.5 s. I had suspected the congestion control, and gave five generators CUBIC and ten BBR.
  Every generator's p99 was between 1.65 and 1.75 s. In run 9 one of four generators sent 255 MB/s and held 7.4 GB, against about 205 MB/s and 5 GB for the others.
  That suggests one bad machine or link, but its cause is not established.
- In the same round 29 of 26,862 on-time phones had no receipt, three more than the target allows. A phone's due time allows 250 ms for set-up, which is three round trips here, and the
  median excess wait rose by 0.4 s. They were probably due just before the deadline; I did not check them one by one.
- **The total power loss was harder than planned.** My restart script failed on two machines, where the power loss had emptied its own PID file. The round thus ended with 14 aggregators and two etcd members.
  Commits resumed 15 to 20 s after the loss, and the backlog drained at up to 277 updates/s, against 176 at the plateau.
- The result missed its 1 s in every round. In the third, the seal came 0.6 s after the announced deadline, the addition took 0.74 s, and storing the sum 0.21 s.

## Run 11: 128 processes again

This repeats run 6 at 5486caf, with a sixth generator. Three changes lie between them, and I did not run them separately: a round's records are deleted in small commits (90c1c0d),
clients spread over etcd's members (c0266d6), and admission probes less often (f5446ea).

| | Run 6 | Run 11 |
|---|---|---|
| Last byte to receipt, p99, s | 3.4; 18.9 | 1.30; 1.29 |
| Deadline to result, s | 6.4; 2.0 | 1.4; 1.5 |
| Mean ledger call, ms | 175 | 16 |
| Ledger reads per node and second | 12.1 | 3.3 |
| MB/s out of the etcd machines at the plateau | 14 to 40 | 24 to 28 |
| Requests that got `unavailable` | 410,000 | 0 |

## Run 12: 400,000 phones x 2,000,000 values

359 machines with 1,464 cores ran 5486caf for two rounds, and the links did not degrade as they had [with 123 more machines](separate-machines.md). The schedule, the time to the result and the CPU per update met their targets.
The aggregators alone cost 16 and 20% more per update than in run 10, for uploads that are 11% larger. The CPU figures omit the two destroyed machines.

**The p99 of a receipt missed, at 3.1 and 3.3 s, and the first round's 99.84% on time did too.** The tail is broad: no generator's p99 was under 2.5 s, and 141 of the 160 had a phone without a receipt in the first round.
An aggregator's mean wait correlates with its stolen CPU time (0.76):

| Quarter of the aggregators | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Stolen cores, of 4 | 0.04 | 0.09 | 0.17 | 0.34 |
| Mean commit, s | 0.40 | 0.45 | 0.54 | 0.68 |
| Mean wait for a receipt, s | 1.05 | 1.10 | 1.22 | 1.40 |
| `overloaded` replies per aggregator | 9 | 24 | 80 | 206 |

That is not all of it, since even the first quarter is slower than run 10's 0.31 s and 0.94 s. A store call took 0.11 s against 0.06 s, and a ledger call 35 ms against 16 ms.
One store lost 1.5 cores to its host and took 0.41 s a call, and it still received 89% of the bytes that the next store did. Placement that avoids a slow store, and more machines for the same load, are untried.

When the task was created, the replicas exported the ratchet 324 times within 0.1 s, presumably because many aggregators relayed the first exchange at once.
The launchers and the aggregators logged each increase as a warning, although no replica had lost its state.
