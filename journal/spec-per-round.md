# A spec for each round

## Problem

The log could reshape a task, but aggregators and devices had one `Task` for ever, with one layout. Up to eight rounds are unfinished at once,
so rounds of two specs overlap. The first task could not be reshaped at all, and a device got its schema as a file.

## How a verifier learns a spec

| Option | Result |
|---|---|
| The spec inside each descriptor | Up to 300 bytes in each of 8 descriptors of 64 tasks, in every state of the log and every certificate |
| The spec inside the announcement | Enough for uploads, but results, bundles and audits need a second path |
| The specs inside the chain | One path for everything. But a device stores its chain and ranks it, and unsigned entries would need rules of their own |
| **An unsigned list of versions, selected by the descriptor's digest** | A wrong list can only make a round unknown |

A certificate now verifies without its spec, so a device's witness never depends on what a catalogue says.

The first draft let a reshape change the trainer keys. That was unsafe: a device checks a model's assignment before it has the round's certified
descriptor, so an aggregator could have listed a version with its own key. The keys now come from version 1, which the task's id binds.

## The aggregator

Staging, admission, checkpoints and the memory plan are sized when a task's runtime starts.

| Option | Result |
|---|---|
| Resize each part in service | Five parts gain a second state, for an event that happens a few times in a task's life |
| Restart between the last round of one spec and the first of the next | Check-ins could not offer the new rounds ahead, and intake would wait for every earlier result |
| Restart when the delegate's request is decided | Drops the uploads in progress, at any point of a round |
| **Restart when the first new round is described, sized for the larger spec** | That follows an outcome, so no finalization runs and the open round has just begun |

The pause of that restart was not measured. The task's counters start again from zero.

## The first task

Its versions use the same record and list, with `created_task_count` 0. A device that pinned a trust file chose its floor, selection rate, noise and norm bound,
and `init` gives one delegate no limit. So no version of the first task may weaken those four. A created task has only its delegate's limits.

## A delegate's least noise

The guess was that replicas could compute the noise multiplier from the layout. They cannot: a schema with little noise is a task of plain integers.
The spec therefore states the multiplier, replicas compare that with the delegate's limit, and each device compares it with the schema.
