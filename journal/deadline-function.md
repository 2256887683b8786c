# The deadline as a function of facts

## Problem

One function chose the lease, the tick, two kinds of extension and the close. Its inputs were flags that an error middleware, a logging
function and an unauthenticated lookup set, and that it consumed while choosing. In simulated time, with 180 s rounds:

| Case | Before | Now |
|---|---|---|
| 600 members, one of three nodes restarts every 170 s | No close in 17,000 s | Closes within three durations |
| All restart at 160 s, and the reply to a tick is lost | Closes at 180.9 s, not 295.8 | 295 to 296 s |
| All restart at 170 s with 999 members; with 1,000 | 180.8 s; 305.8 s | 305.2 s for both |

## Choice

The ledger holds four facts that only grow: the last time under 1,000 members, the last restart of all nodes, and the last loss of uploads
as the leader and as each node saw it. The deadline is computed from them by every reader. The state machine is not told whether a write
applied, so there is no reply to lose. A property test checks that the deadline is bounded and never moves back.

## What was considered

| Option | Why not |
|---|---|
| A function of the current member count | The deadline would fall back into the past when the 1,000th member arrives during an extension. The fact must be a time. |
| Extend as soon as a loss is recorded | Every round starts under 1,000 members, so devices would pace themselves over a window that then shrinks. |
| Derive a restart of all from each node's start time | A rolling restart overwrites the records that show who survived, and a node that never returns looks like a survivor. The process that takes the lease records the fact in that same write. It still tells a survivor by a timeout, as any failure detector must. |
| Extend after a restart only if a device asks for a lost upload | Anyone could ask, and under load somebody always does. Dropped. A restart that lost nothing now also delays the result, by up to three quarters of a round. |
| Stop extending after a duration without a new member | One member per duration would still hold the round open for 1,000 durations. A fixed limit needs no further fact. |

## Uploads after the deadline

An upload that started up to 0.84 s late got a receipt. Refusing it at once with `round_closed` would be wrong twice: the round may yet be
extended, and another node may be committing the device's earlier attempt. So the request waits for the close, and the log answers it.

The next round's window was short by the fixed 0.6 s between deadline and close. Announcing the next round at the deadline would remove that
gap, but binds a device's update to a round that an extension could postpone. Instead the round closes when every node has reported its flush.
An upload whose last byte arrives after that, and which the 0.6 s used to save, now misses the round.

## One seed in 200,000

The first 200,000 seeds of the simulation had one violation. A tick of the dead leader, held back by a partition, applied just after its successor's
first read. The successor took it for a sign of life, and recorded no restart. A dead leader's writes all require the same version, so at most
one can apply, and a process now needs to see two changes.
