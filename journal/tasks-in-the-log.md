# Many tasks in one replica

## Problem

One set of replicas is to serve up to 64 tasks, which a delegate creates without the owners. A full-size round needs megabytes for its sums and for its seed checker,
so 50 tasks do not fit under the cap together. [The spec](../spec/decision-log.md#created-tasks) has the commands. No command of `onesum` uses them yet.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a device learns a spec | An unsigned definition, which the certified descriptor's id and spec digest bind | A signed document, which would be one more thing to certify and to keep current |
| Which rounds have sums in memory | A cache of 9 MB. Open rounds take only free memory, and closed rounds evict in one order at every replica | Least recently used. Replicas would then evict each other's choices, and no round need reach a quorum. Not built |
| A closed round whose aggregator has died | It yields after 16 refusals of another task | A timeout. The enclave has no clock |
| Worker time | The launcher lets one job of each task wait for the enclave | A scheduler in the enclave, which would hold the waiting requests under the cap |
| Commands of several tasks | One aggregator's clients share a lock and the last decided state | A proposer for each task. Their ballots would conflict |

With two aggregators and 20 tasks that end rounds at once, one client lost eight decisions in a row and failed. A call now has two more attempts for each other task.

## Measurements

`tests/many_tasks.rs` of the launcher creates 50 tasks of 2,000,000 values on six real, capped processes. Every task has replica 0 verify an upload, and offers it a member.
Four of them send full batches, and close rounds of 1,000 members together, whose sums do not all fit. All four released their sums.
Replica 0 peaked at 44.7 MB of address space and 41.3 MB resident, and the others below 40 MB.

The search over a delegate's replayed requests visits 1,171 states. The log's model visits 1,549 and 1,081 with the four commands and a hostile replica.

## Limits

- Two large tasks do not both keep a seed checker, so each change between them creates one. The throughput of many busy tasks is not measured.
- Turns are by job, not by CPU time. A task with full batches gets more time than one with single uploads.
- A vote that must first feed its replica holds the aggregator's lock, and delays other tasks' decisions.
- Each stored watermark seals the records of all tasks again.
- The first task cannot be reshaped or retired, since its spec is in the trust file.
