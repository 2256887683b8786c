# A trainer's trial of 0.5: every job of a training week

A trial of 0.4.0 found most of a training team's jobs painful or impossible. This one repeats them from the manual alone, by a reader who wrote none of the code.
It used release builds that pip installed, as real processes on three cores of an overloaded host, so its times are upper bounds. Each row is one run.

The small model is a table of 32 by 32 next-token logits, with synthetic data. Each device is a thread with the manual's loop: check in, download, train, wait and upload. Rounds last 40 s.

## Jobs

| Job | 0.4.0 | 0.5 | Evidence |
|---|---|---|---|
| Install from a git URL, and from wheels | Slow | Done, after a fix | Both ran `run_round.py`. The client took 7 CPU minutes, compiled no server, and ran a `Simulation` alone. The server took 36 with some dependencies already built, and at first [failed](bugs/server-wheel-builds-test-enclave.md). |
| Train the large model | Done | Done | [Below](#the-large-model) |
| Compare each mean | Done | Done | One mean of 1,000 small updates was within 4.7e-10 of float64. |
| Training metrics | Painful with noise | Done | At `noise_multiplier` 5, the first loss read 3.19 ± 0.34, and was 3.47. |
| Federated evaluation | Painful | Done | With a schema of metrics alone, the loss of 1,100 devices read 2.343812 ± 0.00635, as their own records give. Without its square, accuracy had ± 0.029 instead of 0.0029. |
| Two languages | Painful | Done | Two tasks trained at once on one deployment and one trust file, with 1,100 members each. |
| A/B experiment | Not completed | Done | Of 2,200 devices, the arms' certified lists had 1,055 and 1,145, and none in common. One revocation held in two tasks. |
| Grow the vocabulary | Impossible | Done | One `task reshape` took the table to 48 by 48 at round 10, with no restart. `verify-model` accepted 36 sums across it. |
| Adaptive clipping | By hand | Done | From round 11 it clipped 51.2% on average, for a target of 50%. |
| Server optimizer | By hand | Done | `FedAdam`, in every run |
| Differential privacy | Done | Done | `privacy --archive` gave epsilon 2.018 at delta 1e-6 for four rounds, as the schema does. Six aborted rounds did not exhaust a budget that covers two. |
| 300 phones a round | Painful | Done | With 300 new devices in each duration, a round was extended to about 160 s, and had 1,068 members. |
| Day and night swing | Painful | Done | In the same task, 3,300 devices gave 1,051 to 1,147 members for a target of 1,100. The service refused no upload. |
| End a round at a count | Impossible | Done | A round of 900 s had its result 2.2 s after the 1,000th receipt. Those devices made no reservations. |
| Trainer crash | Done | Done | Below |
| Laptop with 20 clients | Impossible | Done | The manual's script, with one changed line, took 7 s for three sums of the large model. |
| Prove the model to an auditor | Painful | Done | Below |
| See progress | Painful | Done, after a fix | TensorBoard served all 36 points, through a kill. The status page plots each metric, but [cut off minus signs](bugs/trial-reports-mislead.md). |
| Kotlin, to a receipt | Painful | Done on the JVM | The manual's program, with a task name and metrics, got 13 receipts in 14 rounds, through 15 kills. It missed the round in which its only aggregator was paused for 50 s. |

PyTorch 2.13 state dicts in float32, float16 and bfloat16 trained on a `Simulation`. A model with the wrong shape was refused before its publication.

## The large model

The manual's script of 17 lines trained 2,000,000 floats towards a synthetic target, with `sum_count=3` and a local URL. The 1,000 devices shared eight threads, so they made no reservations, and `onesum close` ended each round.

The trainer was killed in round 1. Round 2 was aborted with 10 members. Every node was stopped for 120 s after half of round 3's uploads. The squared error fell from 9.0e-4 to 1.9e-4, and `verify-model` accepted the model in 1.9 s.

| Alteration | What `verify-model` names |
|---|---|
| One weight, by one unit in the last place | The tensor and the flat index |
| A sum recorded as skipped, or as aborted | The round |
| A sum deleted from the steps | [At first the wrong cause](bugs/trial-reports-mislead.md); now the round |
| `FedAvg` recorded for `FedAdam` | The first round, and the optimizer |

## The samples of 0.4.0

- **Python.** The first round and the schemas of the privacy and Flower pages ran. The trainer's and the device's loops are today's, character for character.
- **Rust.** The samples type-check, except for `decode_round`, whose replacement the changelog gives.
- **Command line.** The README's round ran, as did `suspects`, `revoke`, `backup`, `issue-certificate`, `add-aggregator` and `init --from`. The changelog says that the command is now a second Python package.

## What surprises a newcomer

- A device with a privacy budget refuses every task without noise, so one fleet cannot mix both kinds. Its check-in still reserves an upload.
- The first `lead_round_count` rounds have one model. With noise, deterministic training then repeats its change, and a round of only such devices has no mean.
- The clip norm oscillates by 10% when the updates' norms are nearly equal, because each round's metric is two rounds old. Single rounds clipped 1% to 96%.
- `load_tensors()` of a bfloat16 model raises a bare `ModuleNotFoundError` without `ml_dtypes`, and a schema refuses a boolean buffer.
- The stripped `onesum` binary has 65 MB.

## Not run

`scripts/build-wheel`, a Flower strategy, the cluster backend, Android, and the old samples for separate hosts, systemd, Kubernetes, recovery and stores.
The Kotlin library came from a build that predates the automatic `loss_squared`, so the program set that metric.
