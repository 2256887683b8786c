# Creating and retiring tasks in service

## Problem

The log could create, reshape, retire and delete a task, and an aggregator could run two. Nothing connected them. The log also forgets a deleted task
and every spec but the last two, while devices must verify old results for good.

## Where aggregators learn of tasks

| Option | Why not, or why |
|---|---|
| Only the log's state | It lacks old specs and deleted tasks. A node that cannot reach the replicas could not serve old results. |
| The cluster map | Only commands change it, and each change needs a quorum of ledger marks. A delegate has no receipt key. |
| **A record per task in the stores and the ledger** | Chosen. Any node derives it from the log's state, so no step has an owner, and a crash needs no log of progress. |

A record names the log position that last changed it, and the later one wins. The same rule merges the ledger, the stores and a backup.
The stores get a record first, so a lost ledger gets every task back without a backup.

## Retirement

The log ends a task after its last described round, up to seven after the open one. Letting those run would take 21 minutes, and would never end for a task without a trainer.
So the next close, whoever makes it, closes all of them in one write. The retention boundary does not count those rounds. Otherwise a task that retains fewer
than eight rounds would delete its last result within a second of publishing it.

The first task stays in the log after its end. Its ledger mark is the one that names the map and the revocations, and its runtime does the node's shared work.
Moving both to a separate owner would have changed every recovery path, to free one place of 64.

A runtime for each ended task would grow with every experiment. An ended task gets a read-only one on demand, at most four at a time.

## The first delegate

A policy names a link, whose digest nobody knows before the replicas sign the genesis. So `init` cannot sign a policy. Having the first `task create` sign one
would need two owner keys on that machine. The genesis names a delegate instead, which counts until the first policy.

## Where a deleted task ended

A replaced roster could certify further rounds of a task that it had deleted. The next link now lists each such task, at 40 bytes once, against 80 bytes in every link for a live task.
A Merkle root would be constant in size, but each proof would need every record, so one lost record would void all.

## Ledger marks

The largest summary has 8 kB, and 64 of them from four peers exceed a replica's request limit of 2 MiB. A created task's mark omits the revoke commands and the map, and fits 5,120 bytes.
That also spares 63 marks a swap after each revocation, and removes a mismatch for which `activate` had no remedy.

## Times

One run of each, in seconds, with the development build and the local backend on four cores of a heavily loaded host. The tasks had 100 values and no members.

| Created tasks | `task create` | `task list` | `backup` | `repair` |
|---|--:|--:|--:|--:|
| 1 | 0.26 | 0.09 | 0.20 | 0.13 |
| 50 active | 0.25 | 0.08 | 3.1 | 0.84 |
| 50 ended, with eight outcomes each | | 0.08 | 6.0 | 0.48 |

## Wrong guesses

- Refusing a replay at once seemed right. A client whose reply was lost then looked for its effect in a catalogue that lagged, signed again, and failed on its own task's name. A refusal now waits for the record.
- The catalogue took `created_task_count` from the node's last state of the log, which can lag the ledger by a probe. A real-process test showed a list of two tasks with a count of one.
