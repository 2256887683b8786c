# Many rounds in one decision

## Problem

A round takes two decisions of the log, and each has three durable steps at a quorum. Fifty rounds that close together took 100 decisions, one after another.
Different aggregators lead different tasks, so their ballots also conflict. On real processes, 50 nearly empty rounds opened up to 45 further ballots, and `decide` was nearly all of their time.

The limit is two decisions for each aggregator that leads a task.

## Options

| Option | Verdict |
|---|---|
| One aggregator finalizes every task | No conflicts, but still 100 decisions, and one node reads every checkpoint |
| One log for each task | Joins, links and recoveries order all tasks, so their rules would need a new argument |
| **A command that holds several releases and outcomes** | Chosen. [An earlier entry](task-isolation.md) had rejected it for its change of the log's format |

A `Group` has one command for each of its tasks. Each passes the same checks as alone, against the same state of its task, and the next state is that of deciding them in order, apart from `log_index`.
The decoder refuses any other command inside a group, so it never recurses. The log's record has version 3, and version 2 still opens.

- The holder of a process's decision lock takes the waiting commands with it. The others find theirs decided when their turn comes, so nothing waits to fill a group.
- A group takes a release only if one quorum is known to hold the members of all its releases. The finalizer therefore goes on feeding the slower replicas while it waits.
- If a group fails, each of its commands is proposed alone, so one refused command blocks no other.
- A replica that is unconfirmed in any task of a group counts as unconfirmed for that vote.

## Measurements

Fifty rounds of ten phones on real processes, with three aggregators, six replicas and etcd on five busy cores. They abort, which takes the same two decisions. The logs name no task, so the n-th close is paired with the n-th outcome.

| Build | From the close to the outcome, s: median; slowest |
|---|---|
| Without groups, one round | 3.25; 4.55 |
| With groups, one round | 1.02; 1.10 |
| With groups, three further rounds | 1.34 to 1.49; 1.39 to 1.78 |

Ten aggregators with five tasks each, against in-memory replicas in virtual time, where a call takes 2 to 17 ms. One build ran once with grouping and once without.

| Case | Slowest round, s: without; with | Decisions with groups |
|---|---|--:|
| All close together | 6.5; 1.6 | 26 |
| Two of six replicas are silent | 10.3; 2.2 | 25 |
| Also, one aggregator is 125 ms away | 14.5; 3.9 | 25 |
| Also, the closes are 0.1 s apart | 13.0; 7.1 | 61 |
| Also, the closes are 0.4 s apart instead | 15.9; 8.9 | 95 |

On separate machines, 2e18aa78 ran `scenarios/fleet.toml` with a zone destroyed and the next rounds' uploads arriving. The 50 rounds closed within 1.3 s, and all had their results within 5 s, with nine further ballots.
That is one run. In an earlier one, intake was overloaded and connections to the stores timed out, and the slowest result took 20 s.

| Stage | Median, s | Slowest, s |
|---|--:|--:|
| `seal` | 0.08 | 0.34 |
| `add` | 0.82 | 1.53 |
| `store members`, beside the next three | 0.48 | 2.92 |
| `release` | 0.71 | 2.81 |
| `unmask` | 0.01 | 0.06 |
| `store sum` | 0.12 | 0.33 |
| `decide` | 1.06 | 1.71 |

## What stands in the way

**A far aggregator wins a ballot only in a pause of the log** of about three of its round trips. The slowest rounds of the last three rows are its own.
It kept its lease meanwhile, because waiting behind any decision counted as progress. Now only its own process's successes count, so another node takes the round over after about 5 s.
The table has no leases, and that takeover was not timed. A far node also sees the ledger late, so it should rarely become a leader.

Each task's finalizer then reads the log's state from the ledger, and tries to write it. Under load that took about 0.2 s, and at most 1.1 s. The tasks of a group could share one write.
