# Checking the promises of release 0.5 from outside

**Problem.** The fault tests and the simulator's checker were written with the code that they test. Keys, rosters, zones, tasks, enrolment and reservations were new, and had not run together under load.

A model that wrote none of the product listed the promises of the customer's brief, the design and the manual. It then wrote a campaign from the manual and the specification, and a checker that shares no code with `onesum-sim`.
The campaign is not in the repository.

## The promises

| Promise | The record must show |
|---|---|
| P1. A round includes every receipted device, or is publicly aborted | Each receipt verifies, and names its upload's task, round and device. Its entry is in the round's list, also of an abort for too few members. No device has receipts of two entries. |
| P2. No crash, dropout, power loss or loss of a zone aborts a round | Each abort follows an operator's `close` under the floor, a retirement, or a loss of the whole ledger or of every store. Each gap follows a loss of three or more replicas' disks. |
| P3 and P6. One set and one outcome for each round, in order | All aggregators and phones see one outcome, sum and list. Each outcome names its predecessor. No aggregator calls a round pending once it or a later one was served. |
| P4. The floor | Each sum and each released set has 1,000 members. |
| P5. A wrong sum is detected | Each bundle passes the [independent verifier](../verifier) under the first trust file. One flipped bit in any of five files fails both verifiers. |
| P7. The servers see no update | Sampled updates are in no upload, disk or log. This finds only a gross leak. |
| P8. The sum is exact | It equals the sum of the members' recorded updates. Each integer update has 2^31 - 1, -2^31 and random int32 values. |
| P9. No device aborts a round | No corrupt, truncated, oversized or misdirected upload gets a receipt or joins a sum. No valid upload gets `invalid_upload`. |
| P10. One model | The outcome and each download have the trainer's digest. |
| A final refusal is final | No upload that got `round_closed` or the like is a member. |
| Keys change in service | Clients that hold only the first trust file see only the errors of outages and late uploads. Receipts verify under the last policy. A retired credential, a revoked device and a revoked certificate get nothing, also on an open connection or after a restore. |
| Tasks | A reshape applies exactly from its announced round, and a retired task publishes no later round. A request beyond a delegate's limits fails. |
| Enrolment | A key has one id at both servers and across rotations. A wrong token gets none. |
| The manual's procedures work | Each ends with every node healthy, and with further receipts or sums. |
| The enclave stays within 64 MB | Its peak resident size, sampled every 5 s. |

## Method

**Deployment.** Eleven hosts run `onesum up` in three zones: three aggregators, stores and etcd members, six replicas and two enrolment servers, all with TLS. Each zone has a network namespace and an ext4 image, and each host has its own `/dev/shm`.
A power loss disconnects the zone, kills its processes, and continues on a copy of the image, so unsynced writes are lost.

**Load.** 1,760 devices use the Python client, at up to 117 arrivals a second in three tasks: one of integers, one with a schema, models, check-ins and 20% dropouts, and one that a delegate creates, reshapes, retires and creates again. Dimensions are 8 to 300.
One phone in 25 is faulty, and sends its own HTTP requests. An auditor saves every bundle, 30 members check each round, and an observer asks each aggregator for new and old results every second. Every call and its result is recorded.

**Faults.** The standard run has 20 steps:

| Kind | Steps |
|---|---|
| Crashes | Kills and pauses of one node and of whole roles; one-way and partial partitions |
| Zones | One is cut off, one is powered off, and one is destroyed and rebuilt; then a total power loss |
| Keys | The receipt, owner, TLS, enrolment and delegated keys; the enclave binary; a revoked device and a revoked aggregator |
| Hosts | An added aggregator, a moved host, a replica restored from its backup, and two replaced replicas |
| Rounds and tasks | `configure`, `close`, and a task's whole life |
| Losses | Every etcd disk; every store's disk; three replicas' disks, and the recovery |
| A lying replica | A proxy corrupts its seed sums, forwarded envelopes and votes, rejects valid uploads, and replays, empties or delays replies. The spare replicas are stopped, so that every quorum needs it. Another replica then loses its disk. |

**The checker's own test.** Each run also checks 15 doctored copies of its record, such as an update that is off by one, an omitted member, a second outcome and a forged receipt. It caught all 15 in every run.
For speed, the verifier runs with library implementations of BLAKE3 and Ed25519. Up to two bundles of each run also go through it unmodified.

## Runs

All ran debug builds on a shared machine with a load average of 40 to 520, so they say nothing about speed.

| Code | Run | Uploads | Phones' checks | Sums | Aborts | Faults and changes |
|---|---|--:|--:|--:|--:|--:|
| 3104aaf8 | Standard; one task was starved by a fault of the campaign | 57,809 | 1,295 | 31 | 17 | 53 |
| 3104aaf8 | Each change is killed at a random time and repeated; a joined aggregator; rotations without one zone; restores of the first backup; every host lost | 89,562 | 1,840 | 53 | 22 | 64 |
| 3b6f7c5a | Random kills and pauses during all steps; four replicas that grow to six; every host lost | 39,252 | 879 | 23 | 11 | 90 |
| bbf7d9ce | Standard, until its time limit after 15 steps | 56,742 | 1,261 | 38 | 19 | 46 |
| bb19de12 | Standard, but a fault of the campaign skipped the retirement | 48,130 | 1,185 | 27 | 18 | 55 |
| bb19de12 | Random kills and pauses; four replicas that grow to six; a joined aggregator; rotations without one zone. It ended before its restores. | 53,734 | 1,214 | 37 | 10 | 111 |
| **bb19de12** | **Standard, all 20 steps: passed** | 30,199 | 856 | 17 | 25 | 57 |

The last run took 437 s, and had 27,007 receipts and 409 lies. Its aborts were 22 rounds that the operator had closed or retired under the floor, and 3 that were lost with the ledger or the stores. Its recovery gave each task a gap.
No replica passed 13 MB. Outside the three losses of storage, receipts never paused for over 3.6 s.

Every abort had one of the causes that P2 permits. **No run broke P1 to P10,** except that a task which no backup had was lost with every host, and its open round got no outcome.
One more standard run of 3104aaf8 ended when `recover` refused, as described below, after 43 rounds that passed.

## Findings

| Finding | State |
|---|---|
| [The independent verifier refused every chain with a policy](bugs/verifier-misread-delegates.md) | Fixed |
| [After a recovery from an older backup, devices refused a lost task's name for good](bugs/lost-task-keeps-its-name.md) | Fixed |
| Such a recovery drops the tasks and reshapes since the backup. A lost task answers `not_found`, so its receipts get no public abort. | The manual now requires a backup after each task change |
| [A pending reshape turned a retired credential into an error about the dimension](bugs/unknown-spec-hides-error.md) | Fixed |
| [A round that a fault had extended granted no further reservations](bugs/extended-round-keeps-quota.md) | Fixed |
| [The check for a reboot did not bind the replicas' votes](bugs/reboot-during-a-decision.md); found by reading | Fixed |
| The manual omitted `abort` after the loss of every store, the removal of a revoked aggregator from `nodes.toml`, and a moved etcd member's old URL | Fixed |
| For about 2 s after the status of one task names a halt, `recover` can refuse and advise `--force` | The command now waits up to 15 s for the other aggregators, if one refuses uploads. A system test had met the race. |
| Within eight rounds of a growth to six, the loss of two of the first four replicas pauses uploads, as the manual says. If the roster changes meanwhile, devices report a rollback and advise `onesum recover`, which would void the rounds. | Open; outcomes resumed when the replicas returned |

**Wrong guesses.** Hundreds of devices with a reservation got `round_closed`, which looked like an early close that strands them. In the samples, the overloaded load generator had started them 3 to 15 s late, or the lying replica had delayed them.
Six devices that were on time did miss their round in the two standard runs of bb19de12, one while a zone was cut off and five during a partial partition.
A "second outcome" was a phone's report of the gap, for a round whose certificate had been lost with every host.

## What was not checked

- P3 only as clients see it: the campaign does not ask the replicas for a second set. The lying replica signs nothing false with its own keys.
- Bodies over 1 MiB, spilling, overload, slow links, load balancers, S3, SQLite, noise, the mobile clients and migration.
- The fixes of the hidden error and the reservations have their own tests. The later runs did not aim at them.
- Reverted snapshots, which are a known issue.
