# The full load and the scale target through the loss of a zone

## Questions

One host of 32 cores holds neither load together with its generator, and has no zones or distance. Three questions need separate machines, and C an idle one.

- **A.** Does the full load survive a destroyed zone? That is 40,000 phones x 2,000,000 values, six replicas in three zones, a region 125 ms away, and every phone downloading the model and checking the result.
  It carries 3 GB/s, and one of the available machines takes about 200 MB/s, so 16 aggregators must survive the loss.
- **B.** Does one deployment serve 400,000 phones every 180 s in 50 tasks, through the same loss? At which dimensions, and what breaks first?
- **C.** Does `scenarios/fifty-tasks.toml` complete on an idle host of 32 cores? Every try on the shared development host was spoiled by its load.
- **D.** After the work on overload and small tasks, does B's mixed load survive the loss of a zone for three consecutive rounds, and at which load does it fail?
  One host carries a fifth of its 1,850 uploads a second, with 84% of its cores busy. So it cannot show what ten aggregators do to batch sizes, or what a zone's loss does to four replicas and to 20,000 open connections.

## Method

The machines were AMD EPYC virtual machines with 4 GB a core on a tunnelled network. All but those of B4 had AVX-512. Their hosts took 5 to 20% of their CPU time on average, and up to 60% of one machine's, so runs on different
machines differ by more than most changes do. Phones connected to the aggregators directly, and proved during the round, so that rounds followed each other without a pause. A destroyed machine answers no packet.
Each run is listed. `benchmarks/round/sample.py` ran on every machine.

```sh
onesum init task --hosts hosts.toml --models --dimension 2000000 --max-clients 40000 --memory-budget-mib 13000 --staging-spill-mib 0
ONESUM_LOG=info,timing=debug ONESUM_LOG_FORMAT=json onesum up HOST_DIR    # on each server
onesum pin-genesis task
onesum simulate scenarios/full-size.toml --trust trust.toml --enrolment-key enrolment.key --url URL... --shard I/26 --report I.json \
    --set 'deployment.trainer_key="trainer.key"' --set round_count=3 --set generator.prove_ahead=false --set generator.nice=0 \
    --set generator.model_delay_seconds=15 --set downloads.model_bytes_per_value=2 --set downloads.window_share=0.5
```

For `scenarios/fleet.toml`, `init` had `--dimension 20000 --max-clients 100000 --selection-rate 0.0237`, or a dimension of 4,000 beside `tasks.dimensions=[1000,4000,2000,10000]`. The generators also need `deployment.delegate_key`.
Each task selects from 30 million device ids of its own. The service keeps nothing for a device that does not upload, so only the missing check-ins make that easier than a real fleet.

## A: the full load

Both runs had 26 generators of five cores, and passed with three exact sums. A1 has the service of 3104aaf8, and A2 that of 29cc1032. A zone was destroyed halfway through the second round, in A2 with etcd's leader.
Each cell has the three rounds.

| | A1 | A2 |
|---|---|---|
| On time with a receipt, % | 99.81; 99.55; 99.72 | 99.93; 99.61; 99.80 |
| Receipt p99 near, s | 2.59; 3.65; 3.39 | 1.69; 1.93; 1.98 |
| Receipt p99 far, s | 7.77; 9.44; 5.05 | 2.69; 3.49; 3.26 |
| Deadline to result at the median generator, s | 2.5; 3.1; 1.8 | 2.1; 1.8; 1.9 |
| The same at the slowest | 2.7; 12.3; 4.1 | 2.4; 11.5; 4.7 |
| Replicas' CPU per member in the first round, ms | 59.4 | 22.7 |

- **The far checkpoints** fell from 1.31 to 0.42 s. A larger `tcp_wmem` alone, tried in A1's third round, left most at 1.2 to 1.6 s. Connections that only large writes use were not tried alone.
- **After a zone's loss, some generators saw the result seconds late.** The probable cause is that both of a client's long polls went to destroyed machines. It was not examined.

## B: the scale target

The load offers 1,850 complete uploads a second. Unless stated, the aggregators, replicas and stores had eight cores, and one aggregator was 125 ms away. *Mixed* is 1,000 to 200,000 values, and *small* is 1,000 to 10,000.

| Run | Service | Tasks | Aggregators; stores | Result |
|---|---|---|---|---|
| B1 | 448e16a4 | Mixed | 7; 3 | Collapsed to 350 a second, and the aggregators ran out of descriptors. Stopped. |
| B2 | The same | One, of 20,000 values | 7; 3 | 1,500 a second, with all three workers of each replica busy. Stopped after a minute. |
| B3 | The same | 1,000 values | 7; 3 | Carried. The rounds closed together, and their results took 16 s at the median and up to 47 s. Not checked. |
| B4 | 1e61b425 | 20,000 values | 10; 3 | Collapsed to 250 a second, with two of eight workers busy and [batches stuck at two uploads](replica-throughput.md#decisions). Stopped. |
| B5 | 29cc1032 | Mixed | 10; 3 | 100 exact sums, no abort, and every receipt kept. Healthy: 99.97% on time and a p99 of 1.22 s, but 22 results took 137 to 183 s. With a zone destroyed: 90.9% and 5.5 s. The run failed, since 869 phones timed out without a verdict. |
| B6 | a62c14e0 | Mixed | 13; 6 | All 50 first results came within a minute. Six healthy replicas served only 1,100 to 1,700 a second, on hosts that took 16% of their time. Stopped. |
| B7 | The same | Small | 10; 6 | Healthy: 1,864 a second, and finalization in about 1 s. After the zone's loss 1,100 a second, and 550 in the third round, which 36 tasks extended. No round aborted. |

B7's sums are **not confirmed**: I released its machines while the generators still waited for the extended rounds, and so lost their reports. From B4 on, the tasks' deadlines were staggered over 45 or 60 s.

The curve's other points are one round each of the small tasks at a62c14e0, on nine aggregators without a far one, staggered over 20 s. `benchmarks/round/scaling.csv` has the aggregators' figures from 50 to 95 s, with B7's for 400,000.

| Phones | Result |
|--:|---|
| 209,766 | A zone was destroyed after 110 s. 50 exact sums, 99.94% on time, a p99 of 1.11 s, and results in 0.9 s at the median. Its verdict was `LIMITED BY THE GENERATOR`, for 7 late phones. |
| 599,953 | Passed: 426,569 members, 99.96% on time, a p99 of 1.38 s. Results took 1.3 s at the median and up to 51 s. |
| 899,822 | Overloaded, and stopped. Seven of the nine logs were fetched, and the curve scales their 2,418 a second to nine. |

## C: fifty tasks on one host

`scenarios/fifty-tasks.toml` passed at a62c14e0 with 100 s rounds, on 32 vCPUs with AVX-512. All 500 sums were exact, through 27 kills, eight reshapes and five retirements. Every on-time phone of the created tasks got a receipt,
and a replica peaked at 26 MB. Its latencies were poor: a receipt's p99 was 6.7 s, and the slowest result took 95 s. In one sample the machine was 9% idle and lost 20% to its host, with the generator and the fault harness on it.
I did not separate that from the kills.

## What stood in the way of A to C

- **The fixed cost of a batch and of a commit.** Fifty tasks on ten nodes make batches of a few uploads. Going from mixed to small tasks took a replica only from about 4 cores to 3.4, and 600,000 phones cost it little more than 400,000.
  Four replicas of eight cores have no slack for 1,850 uploads a second. Sending each task's phones to few aggregators would enlarge both, and was not built.
- **Overload after a zone's loss does not end.** In B7's third round the replicas were 73% idle, the stores 67% and the aggregators 40%, and each aggregator that I looked at held 17,000 sockets or more soon after the loss.
  The cause was not found. One suspect is refused phones, which connect to every aggregator in turn, with a limit of 15,000 connections. The other is the generator, whose phones hold their slots while they wait at destroyed URLs.
  A balancer would hide those URLs, and was not tried.
- **No service was run at 400,000 phones x 2,000,000 values.** At A2's 23 ms for each member, the replicas would need 42 cores, and four have at most 32 workers.

## D: the scale target after the work on overload

The servers are those of B5: ten aggregators with one 125 ms away, six replicas and three stores of eight cores, and three etcd members of four. The load is `scenarios/fleet.toml`, with no stagger, so all 50 rounds close together.
Unless stated, a zone's loss drops every packet of its service ports and kills its processes, so that the same machines can serve the next run. `benchmarks/round/print_measures.py` prints the figures from the merged report.

```sh
onesum init task --hosts hosts.toml --models --dimension 20000 --max-clients 100000 --selection-rate 0.023707 --memory-budget-mib 24000
onesum simulate scenarios/fleet.toml ... --shard I/24 --set seed=SEED --set generator.model_delay_seconds=10
# A run of one round also has:
    --set round_count=1 --set downloads.member_share=0.1 --set downloads.window_share=0.1
```

### Finding the limits

These runs had 18 generators of eight cores, and the zone was lost in the first round. Single machines lost 40 to 60% of their time to their hosts. All three were stopped before their second round's checks, so **their sums are not confirmed.**
The figures are the aggregators' own.

| Run | Service | Healthy | Without a zone |
|---|---|---|---|
| D1 | bad998b6: one admission window, upload groups | 1,860 a second, p99 1.4 s, 4.2 uploads a batch | **Collapsed** to 450 a second, with a p99 of up to 40 s. In the next round, 300 a second with idle replicas. |
| D2 | d68ac8f0: and common watermarks | The same, p99 1.5 s | 1,200 to 1,500 a second, p99 7 to 14 s. **Collapsed** in the next round. The results took up to 20 s. |
| D3 | 2e18aa78: and [one batch limit](batch-slots.md) | 1,870 a second, p99 1.7 s, 6 to 7 a batch | 1,720 to 1,900 a second in both rounds, p99 3 to 7 s. The results took up to 5 s. |

- **Four replicas are as fast as the slowest.** In D1, one lost half of its time to its host. Its calls took 0.7 s against 0.01 s, batches shrank to 1.7 uploads, and the other three were 60% idle. D2 and D3 lost that replica's zone instead, so only D3 against D2 shows a change's gain.
- **Equal turns starved the largest task.** Its uploads waited up to 60 s for a certificate in D1, and still 7 s in D3, where most others took under 2 s. Slots now go to the oldest uploads.
- **B7's lasting overload was probably a storm of connections.** Once an aggregator of D1 or D2 had its 15,000, evicted and unanswered phones hedged to further URLs. Each aggregator accepted 3,300 connections a second, 86% of one generator's requests got no reply,
  and the generators ran out of descriptors. In D2's last minute, the members' result checks alone kept 21,000 sockets open at each node. D1 made those checks at twice the scenario's rate. [Fewer hedges](retry-load.md) followed.
- **My wrong reading.** I added up the tasks' series of `onesum_upload_limit`, and reported a window of 15,000. Each series shows the node's one window of 300.

### The result

These runs had new machines and 24 generators. They are in order, and a single round lost its zone 60 s after it opened. b01cd30a has all of the work on speed, but not the fixes to listings, aborts and stalled sends that followed it.
Except in D11, every sum was confirmed exact, and every receipt was kept.

| Run | Service; seed | Phones | On time with a receipt | No verdict | Receipt p99, s | Slowest result, s | Refusals | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| D4 | cfa5e4ac; 70301 | 400,000 | 84.16% | 1,923 | 6.52 | 23.3 | 1,246,162 | Failed |
| D5, healthy round | b01cd30a; 70304 | 400,000 | 99.96% | 0 | 1.61 | 3.5 | 2,978 | Passed |
| Zone lost after 90 s | | 400,000 | 99.89% | 0 | 2.34 | 9.9 | 5,044 | |
| The next round | | 400,000 | 99.88% | 0 | **6.13** | 8.0 | 102,345 | |
| D6 | cfa5e4ac; 70302 | 400,000 | 91.46% | 1,603 | 5.83 | 23.5 | 853,326 | Failed |
| D7 | b01cd30a; 70302 | 400,000 | 99.91% | 0 | 1.88 | 8.7 | 2,176 | Passed |
| D8 | cfa5e4ac; 70303 | 400,000 | 94.09% | 1,196 | 5.60 | 23.9 | 740,056 | Failed |
| D9 | b01cd30a; 70303 | 400,000 | 99.93% | 0 | 1.81 | 9.3 | 3,879 | Passed |
| D10, zone lost after 90 s | b01cd30a; 70305 | 600,000 | 99.74% | 0 | **5.24** | 8.8 | 277,989 | Passed |
| D11, zone partitioned after 90 s | b01cd30a; 70306 | 800,000 | 347,769 members, of about 567,000 | At least 55 | About 10 at the aggregators | About 35 | | **Stopped** |
| D12, the zone's machines destroyed | b01cd30a; 70301 | 400,000 | **89.36%** | 0 | **8.98** | 8.5 | 811,946 | Passed |

[Where the time went](round-time.md#fifty-tasks-without-a-zone) compares D6 with D7.

### What stands in the way now

- **Without a zone, one slow replica sets the pace.** D5's third round had a p99 under 2 s, until one of the four replicas lost 32 to 46% of its time to its host for a minute. The p99 was then 9 s, while the other three were 34 to 62% idle.
  In D12, one of the four lost half of its time throughout, and another 30%. Intake stayed level at 1,170 of 1,850 a second, batches shrank from 8 uploads to 5, and the other two replicas were 60% idle.
  Every batch needs all four, and each checks its seeds. Batches that stay full at a slow replica would raise that rate, and only a fifth replica would hide it.
  D12 was also the only run whose machines were really destroyed. I did not separate that from the slow replica, but D10 and D5 show the same fall with a slow replica alone.
- **The pairs had unequal hosts.** After the loss, the slowest of the four replicas lost 33% of its time in D4, 15% in D6, 11% in D7, 12% in D8, 2% in D9 and 51% in D12. So D6 against D7 is the closest pair.
- **A result is 1 s from its target.** The service published D7's last result about 3.5 s after the deadline, and the median generator saw a result after 3.4 s. The slowest 1% took 6.9 s or more,
  which fits [two long polls at lost aggregators](bugs/result-late-after-zone-loss.md). A merged report has each task's slowest generator.
- **At 800,000 phones, the storm of connections returns.** D11's healthy zones served 3,100 to 3,400 of 3,700 uploads a second, with a p99 of 4 s, while one replica lost over half of its time to its host. That replica was then one of four,
  and intake fell to about 1,000 a second. Within 40 s every live aggregator had its 15,000 connections, and up to 10,000 more sockets. A minute after the deadline, with no upload left, they still had 11,000 to 21,000 sockets and were over half busy.
  The run was then stopped, so I did not see the storm end. **This is a collapse, and no test shows it.** The cause is probably that of D1 and D2. Only 170 of the generators' 1,200 checks of a sum had finished, all exact.
- **D10's p99** also rose from 5 to 9 s when a replica lost 40% of its time. Intake then fell from 2,600 to 1,700 a second, and the backlog drained before the deadline.
- No run had a load balancer, or the check-ins of unselected phones. No zone returned.
