# Scaling on one host

## Problem

The design claims that nothing but bandwidth grows much with ten times the phones, and that the enclave
ignores the dimension. Neither had been run on an idle host. On a host at load 60 to 95, the full-size rate
had given 746 `unavailable` replies and a receipt p99 of 18 s, and 88,000 members had taken 8.5 s from deadline to result.

## Runs

All were on 32 vCPUs of AMD EPYC Zen 3, at commit d08ee9a unless noted. `docs/performance.md` at f86b687 has the tables.

| Question | Result |
|---|---|
| Were those symptoms the service's? | Not on an idle host. Twelve rounds at the full-size rate (802d325 and 5647b22) had no `unavailable` reply, and 400,000 members had their result in 1.35 s. |
| Does an update cost more in a larger round? | No: 2.48 ms at 400,000 members and 2.49 ms at 40,000 (6533c71), at the same rate. |
| Does the enclave grow with the dimension? | No: 3.2 MB at 20,000,000 values. It grows by about 33 bytes a member. |
| Is 500 ms the right commit interval? | 100 ms costs 32% more CPU for a p99 of 0.39 s. 2,000 ms saves 9% and misses the receipt target, at 2.29 s. It stays. |
| Can staging do without memory? | With nearly everything spilled, an update costs 33% more, mostly in the kernel, and receipts are as fast. Memory stays the first choice. |
| Does a silent node hold up the result? | A paused aggregator cost 11.4 s at 5647b22 on a loaded host. With aa9152d, which polls two aggregators for the outcome, among the later changes, it costs 1.2 s. |

## Wrong guesses

- The first comparison put 40,000 and 400,000 phones in rounds of equal length, and made the larger look
  2.3 times cheaper (5.7 against 2.5 ms). That measured the rate, not the size: a slow stream commits
  in small batches. The smaller run also shared the host with the large model.
- The stampede's resident memory is over twice the staging budget. Trimming the heap every 10 s (9951083)
  moved the peak only from 600 to 541 MB, one run each, since a burst is shorter than that. The
  suspect is the buffers of refused connections, which are drained so that the phone can read the refusal.
  That was not confirmed, and nothing was changed.

## Choice

No parameter changed. The enclave's single core is the first limit past 400,000 members, at about
1.2 million a round. Batch verification of its signatures was not tried.
