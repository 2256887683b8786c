# Several tasks in one aggregator process

## Problem

An aggregator process was one task. A recovery or a corrupt record ended the process, its staging memory was counted in slots of one size, and every ledger key and blob
directory was that task's. Tasks that the log creates must share a process without sharing a failure, and a deployment of one task must behave, and store its data, as before.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a task restart? | A new runtime, with a new process id, that reads the ledger like a new process | Resetting the parts in place: each would need its own argument that nothing of the old epoch survives |
| How does a task find its records? | A ledger and a store set that add the prefix, and leave the map, the links and the revocations unprefixed | A prefix in every key builder, and a head in two parts: every conditional write would change, for the first task too |
| Who may use staging memory? | A quota in bytes for each task, in proportion to its largest round. [Quotas by demand](task-isolation.md) have replaced it. | One pool for all: it uses memory better, but a task with large uploads would starve the others |
| Whose spill file is it? | The process's | One for each task: a confined process can create no file after its start |
| What detects a restored ledger? | One ledger mark for each task. A later task starts only after the first has compared the shared records with the replicas. | One mark over all tasks: each task's write would conflict with every other's |
| Who runs the jobs? | The caller, from a stream | The registry: the simulation could then not pause a process's jobs |

The only task of a process still ends that process when it fails, since its supervisor would otherwise not notice. So does a restored ledger, which concerns every task.

## What is missing

- No command creates a task, and no aggregator starts one from the log.
- Backup, repair, the removal of a store, the status and the alerts cover only the first task.
- A later task's ledger mark has the first task's content, but a replica takes only 1,024 bytes of it. Many assigned models or a halt would exceed that, and no test covers either.
- A panic still ends the process.
