# Returning to the grid after an outage

## Problem

An outage [pauses the round](round-clock.md), and so moved every later deadline for good: after a pause of the replicas for 41 s,
each round opened 38.5 s late. The ledger held only intake time, so no node knew how much time had been lost.

## Options

| Option | Verdict |
|---|---|
| Each node measures its interruptions on its monotonic clock | Nobody measures a power loss, the outage that matters most. Not built. |
| Deadlines at multiples of the duration in Unix time | It needs no record, but a new task's first rounds would be short, as would those after each wait for a model. Not built. |
| Round N is due N durations after the first | An outage of 8 hours would be followed by 32 hours of short rounds, at 1.25 times the load. Not built. |
| Shorten `duration_ms` | Every extension is a multiple of it, and clients show it. It also needs a dead band, or each round has another length. Not built. |
| **The ledger holds the grid's phase, and a late round opens with its lag already elapsed** | Chosen |

The flush already counted towards the next round in this way, so the grid replaces that rule, and the deadline function is unchanged.
The head start is at most a fifth of the duration, and is the wall clock's only effect. A round is never longer than its duration because of it.

In virtual time, with three nodes and rounds of 180 s that an outage interrupts after 140 s:

| Outage | Short rounds | Final offset from the grid |
|---|---|---|
| 41 s | 2 | under 0.3 s; before, 41 s |
| 41 s with a restart of all aggregators, which adds 95 s | 4 | under 0.3 s |
| 170 s | 5 | under 0.3 s |
| A day and 20 s | 1 | under 0.3 s |

With all three wall clocks jumping to random values every 7 s, each round of 20 s was open for 16 to 20.2 s.

A leader whose clock is 1 s behind its predecessor's would see a lag of 179 s, and shorten five rounds. So a lead of up to 2% is left alone,
and the flushes of later rounds use it up.

## A wait for the model

It is idleness. A synchronous trainer makes every round wait, so counting the wait as lag would shorten all of them, and punish phones for the
trainer's time. Such a round has its whole duration, and the grid begins again at its assignment. So it does at an operator's close, and at a change
of `round_seconds`.

## Announcements that seem to move earlier

A deadline seemed to come up to 1.6 s early after `onesum close`. A model-run test polled the check-ins of three nodes every 20 ms, with rounds of 8 s and 14 closes.
Each of the 28 rounds that no operator closed ended 0.03 to 0.16 s *after* the latest deadline that any check-in had announced for it.

The 1.6 s are in the announcements. After a start, a node's [upper bound](bugs/announced-deadline-is-early.md) of the intake time was 0.3 s too high, which is over 2% of such a round.
It then expects the next round to open almost a period late, and announces each later one a fifth shorter. That errs on the safe side, and with rounds of 180 s it needs an error of 3.6 s. So it was left.
