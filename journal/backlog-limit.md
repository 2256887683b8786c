# A limit on the backlog, and a probe that sees the HTTP threads

## Problem

[The window](admission-window.md) missed its target with a saturated CPU (59% and 19 s) and with a slow node behind HAProxy (4.4 to 9.3 s). In the admission model, a node that lost seven eighths of its share of
saturated replicas kept uploads waiting for over 3 s. The benchmark had hidden a third case, since its replicas get only small uploads: with 14 MB, the model's p99 stayed at 11 s.

## Causes and changes

| Cause | Change |
|---|---|
| The congestion probe yielded on the background runtime, which uploads do not delay. Bodies waited in the kernel, where no verdict was late. | The probe takes its turns on the HTTP runtime. |
| The window counts a long upload only from its last byte. It reopened when the queue was gone, and then admitted five times the capacity until those uploads completed. | `admission/backlog.rs` limits the uploads that are arriving or queued, and paces admissions. |
| HAProxy opened a new connection for each device's first request. | `http-reuse always`. Its gain was not measured by itself. |

## The backlog in the model

Each cell is the share of the replicas' capacity and the p99 in seconds, from 80 to 180 s after the onset of five times that capacity. The figures are from before the rule about waiting batches.

| Upload; validations a second; batch | Window alone | With the limit | And with pacing |
|---|---|---|---|
| 14 MB; 50; 1 | 93%, 11.5 | 92%, 2.9 | 97%, 2.4 |
| 14 MB; 50; 16 | 91%, 11.1 | 88%, 4.1 | 94%, 2.5 |
| 6 MB; 100; 8 | 94%, 5.5 | 100%, 1.1 | 100%, 1.1 |
| 6 MB; 20; 4 | 93%, 5.0 | 89%, 3.1 | 96%, 2.8 |
| 234 kB; 400; 32 | 100%, 1.7 | 100%, 0.8 | 100%, 0.8 |

The limit engages only while a batch waits for the replicas. By latency alone, [longer batching](../spec/aggregator.md#an-upload) would look like a queue and hold back a healthy node.

**No admission rule can recall an upload.** With 14 MB, the first wave after the onset still has a p99 of 11 s, and a fall of the capacity to an eighth costs at least 8 s. The former expected-failure test has
uploads of 0.25 s, and passes with under 3 s; with batches of 32 it would take 3.5 s. So a narrower known issue remains. Answering such uploads with `overloaded` would only rename their wait, and was not built.

## Real processes

`cargo bench -p onesum --bench saturation -- CASE` ran on 32 vCPUs of AMD EPYC with AVX2, three or four cases side by side on their own vCPUs. Run 1 preceded the longer batching, and its
vCPUs waited 4 s for their host. Those of run 2 waited 560 s, so its capacities varied. Every finished round had an exact sum.

| Resource; uploads a second | Run 1, 2 times | 5 times, after a restart | Run 2, 2 times | 5 times |
|---|---|---|---|---|
| Link; 31 | **89%**, 2.1 | 91%, 2.7 | **83%**, 2.4 | 95%, **3.7** |
| CPU; 10 to 13 | **82%**, 2.1 | Not reached | 122%, **3.4** | Not reached |
| Staging; 120, then 55 | 101%, 0.4 | Invalid | 103%, 0.3 | 101%, 0.2 |
| Replicas; 43 to 57 | 111%, 1.2 | 99%, 2.0 | 98%, 1.7 | 146%, 1.9 |
| Storage; 140, then 66 | Invalid | Invalid | 100%, 2.2 | 99%, **4.1** |

The invalid rounds offered more phones than their generator could run, so run 2 has smaller capacities. A time limit ended both CPU cases. No normal round that ran had a refusal.

| One slow node of three | Receipt p99, s | Excess wait p99, s | Refusals |
|---|---|---|---|
| HAProxy, 3104aaf8, on another and loaded host | 6.4 | 18.7 | 225 |
| HAProxy | 1.1; 1.8 | 1.4; 2.2 | 28; 93 |
| HAProxy, without `Retry-After` on the first two refusals; not kept | 1.1 | 1.5 | 80 |
| Direct | 1.2; 1.4 | 1.7; 1.8 | 21; 27 |

## What stands in the way

- **CPU.** Each refused phone costs a TLS handshake, about 0.4 ms in [the profile](aggregator-profile.md), and run 1 had 3.2 refusals for each receipt. At five times the capacity, handshakes
  alone take an estimated sixth of the node. Only a balancer that refuses by itself could save them.
- **Link.** Receipts come in waves of 6 to 8 s. The limit halves after a long delay, and probably leaves the link idle until it has grown back.
- **Storage.** Only the first 8 s after the restart miss. A new node assumes 300 verdicts, three times what this ledger's link carries.
