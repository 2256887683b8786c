# How a device finds a task, and what its tasks share

## The problem

A phone holds one trust file and must join tasks that are created later, under specs that change. Aggregators are untrusted, and they serve the catalogue.

## The name

| Option | Cost | Result |
|---|---|---|
| Replicas sign the catalogue | A quorum call for each change, and a stale copy is still authentic | Rejected |
| The id hashes version 1, which has the name | Nothing: every certificate has the id | Chosen |

The id does not tell an ended task from a later one with its name. An ended task has no round keys, so no update can enter its sums, but its old results still verify.
A device therefore records the name and the `created_task_count` of each task, and refuses a lower count. It records them only with a certificate: otherwise one invented task with a high count would lock the device out of that name for good.
A command with a receipt takes the receipt's task id. A verifier without either can only be given the id.

## The chain

Each witness had its own chain. A device that had seen a replica's removal in one task would have accepted the removed roster in another.

| Option | Result |
|---|---|
| One chain for each deployment, outside the witnesses | A new link must revalidate each task's outcome, which needs that task's specs. Rejected |
| Each witness keeps its chain, and the latest of them is a lower bound for all | No witness rule changes. Chosen |

The first guess was that advancing the client's trust to that chain would be enough. It is not: a task that names a link of a fork cannot take the latest chain at all, and so started from the trust file.
The store now refuses such a chain too. Equal chains are written once, and a task without a certificate displaces no witness.

## What else assumed one task

- After a recovery every task has the same epoch digest, so a confirmation of one task verified in another. The statement now has the task's id.
- The first round of an epoch was that of the first task. In a deployment that was migrated at round 500, a created task's rounds 1 to 499 counted as ended.
- A witness could exceed the aggregator's chain by 48 KiB, which is six links with 64 tasks. A higher limit for every request would let each connection hold 1 MiB, so only eight requests at a time get it.

## An update of the wrong length

The client used to refuse it without a request. It cannot know that the task was not reshaped, so it now asks each aggregator once for the catalogue entry first. A valid update costs no request.

## Minimum separation

It counts certified rounds, not time, because a device trusts no clock and an accountant counts rounds. It applies per task, since tasks have unrelated round numbers. The privacy budget is what binds across tasks.

## Measured

Through Python against one local aggregator, the best of 20 calls on a loaded host: finding a task takes 0.1 ms, with 2 values or with 2,000,000, and listing 32 tasks 1.7 ms.
A device file with an upload in one task has 3.6 kB, and with one in each of 30 tasks 47 kB. Fetching the open round for it takes 1.0 and 2.1 ms.
