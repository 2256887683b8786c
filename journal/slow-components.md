# Naming the slow component

## Problem

With slow replicas, seven rounds in a row aborted while every aggregator was ready. The first page came after 12 minutes, and other alerts blamed the stores.
Slow stores and slow etcd raised the same histogram, and a paused etcd member showed nowhere.

## Options

| Option | Verdict |
|---|---|
| Time the steps of a commit | A step waits for a quorum, so it names no node. Not built. |
| Metrics in each launcher and store | They miss the link and a paused process, and add a scrape target for each. Not built. |
| **The aggregator times each call, in a decorator of the link, the backend and the ledger** | Chosen. An abandoned call counts with its age. |

A busy aggregator finds everything slow. So a rule takes the least mean of all aggregators, and another names the one that differs.

## Against slowed processes

Prometheus with the shipped rules, three aggregators, 1,300 phones per 60 s round. "Slow" is SIGSTOP for 950 ms of each second. One run each, on a loaded host.

| Fault | Mean call, s: replicas; stores; ledger | Alerts, and the time to the first |
|---|---|---|
| Four slow replicas | 0.27 to 0.38; 0.005; 0.004 | `OnesumReplicaSlow` for each, and the page `OnesumEnclaveQuorumSlow`; 165 s |
| Three slow etcd members | 0.005; 0.006; 0.62 | `OnesumLedgerSlow`; 180 s |
| Two slow stores | 0.005; 0.17 and 0.34 beside 0.006; 0.005 | `OnesumStoreSlow` for both; 177 s in a second run |
| One paused etcd member, in the stores' first run | the same | `OnesumLedgerMemberDown`; 150 s |

No alert named a healthy component.

I had guessed a mean of 0.5 s for such a process. It is lower, because a call that ends starts the next one while the process still runs. The first rule for
stores, 0.3 s, therefore did not fire. A lower constant would fire on large checkpoints, so the rule also compares a store with the fastest. The replicas' threshold
fell from 0.2 to 0.15 s after their run.
