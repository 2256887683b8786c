# The full load and the scale target through the loss of a zone

## Questions

One host of 32 cores holds neither load together with its generator, and has no zones or distance. Two questions need separate machines, and a third an idle one.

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

## What stands in the way

- **The fixed cost of a batch and of a commit.** Fifty tasks on ten nodes make batches of a few uploads. Going from mixed to small tasks took a replica only from about 4 cores to 3.4, and 600,000 phones cost it little more than 400,000.
  Four replicas of eight cores have no slack for 1,850 uploads a second. Sending each task's phones to few aggregators would enlarge both, and was not built.
- **Overload after a zone's loss does not end.** In B7's third round the replicas were 73% idle, the stores 67% and the aggregators 40%, and each aggregator that I looked at held 17,000 sockets or more soon after the loss.
  The cause was not found. One suspect is refused phones, which connect to every aggregator in turn, with a limit of 15,000 connections. The other is the generator, whose phones hold their slots while they wait at destroyed URLs.
  A balancer would hide those URLs, and was not tried.
- **No service was run at 400,000 phones x 2,000,000 values.** At A2's 23 ms for each member, the replicas would need 42 cores, and four have at most 32 workers.
