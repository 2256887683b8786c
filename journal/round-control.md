# Round control

## Problem

A task had one selection rate and one deadline. In a trial, a fourfold swing gave 659 `round_full` refusals by day and an abort at night, and 300 phones in three minutes never filled a round.
A new task selected the whole fleet. A round could not end at a count, since nobody knew which devices had been given an upload time: a check-in is the same for all, and comes from a cache.

## Options

| Option | Result |
|---|---|
| Change `selection_ppm` by a reshape | It applies eight rounds later, and needs a delegate's key. Not built. |
| A lower threshold in the check-in, from the member counts | The feedback arrives after the training time and the trainer's lead. The first rounds select everyone, and no early close is safe. |
| The same, with a slow start | Each step costs a training time, and an empty round looks like one whose devices are still training. Not built. |
| Count check-ins | A cache hides them. Not built. |
| A selected device reserves its upload time, within a quota | The cohort is right from the first round, and the latest upload time is known. The fastest devices win, and most requests are refused. |
| **The quota, and a threshold that aims at 1.3 requests for each reservation** | Chosen. |

## Measurements

`cargo test --workspace --all-features --lib compare_controllers -- --ignored --nocapture` runs the real round machine, offers, grants and device planning on a virtual clock, with one seed.
Rounds have 180 s and a target of 1,200. A phone stays for 30 minutes and trains for 150 s, and 70% complete. One of three nodes restarts every 1,000 s. The trainer publishes three rounds ahead.
The threshold baseline multiplies its rate at each close by (target / cohort) to a power, and has the extension at the deadline. Only two powers were tried. "Off target" is by over 10%.

| Supply | Controller | Rounds | Aborted | Off target | Most selected for a round | Refusals a round | Median wait after training |
|---|---|---:|---:|---:|---:|---:|---:|
| A day, from 2,800 new phones a round to 700 and back | Fixed rate of 0.2 | 479 | 3 | 408 | 6,234 | 0 | 95 s |
|  | Threshold, power 0.15 | 470 | 1 | 33 | 30,052 | 0 | 101 s |
|  | Threshold, power 0.5 | 115 | 38 | 105 | 30,029 | 0 | 682 s |
|  | Quota | 477 | 0 | 0 | 1,746 | 21,591 | 280 s |
|  | **Quota and threshold** | 477 | 0 | 0 | 1,752 | 634 | 168 s |
| The same, with eight rounds on offer | Fixed rate of 0.2 | 479 | 3 | 436 | 7,179 | 0 | 329 s |
|  | Threshold, power 0.15 | 228 | 27 | 136 | 30,067 | 0 | 856 s |
|  | Threshold, power 0.5 | 191 | 30 | 131 | 30,022 | 0 | 1,103 s |
|  | Quota | 476 | 0 | 0 | 1,751 | 21,439 | 1,114 s |
|  | **Quota and threshold** | 476 | 0 | 0 | 1,751 | 795 | 631 s |
| 2,800 and 700 in turn, for 3 h each | Fixed rate of 0.2 | 479 | 3 | 406 | 6,347 | 0 | 95 s |
|  | Threshold, power 0.15 | 269 | 24 | 90 | 30,039 | 0 | 112 s |
|  | Threshold, power 0.5 | 183 | 29 | 70 | 30,029 | 0 | 142 s |
|  | Quota | 476 | 0 | 0 | 1,747 | 21,884 | 279 s |
|  | **Quota and threshold** | 476 | 0 | 6 | 1,752 | 654 | 164 s |
| 30,000 new phones a round, for 4 h | Fixed rate of 0.2 | 79 | 1 | 79 | 66,185 | 0 | 95 s |
|  | Threshold, power 0.15 | 78 | 0 | 22 | 90,509 | 0 | 71 s |
|  | Threshold, power 0.5 | 21 | 6 | 19 | 89,794 | 0 | 62 s |
|  | **Quota and threshold** | 77 | 0 | 0 | 1,744 | 1,412 | 157 s |
| 300 phones in 3 min, for 6 h | Fixed rate of 0.2 | 100 | 100 | - | 149 | 0 | 67 s |
|  | Threshold, power 0.15 | 31 | 17 | - | 1,995 | 0 | 740 s |
|  | Threshold, power 0.5 | 31 | 17 | - | 1,995 | 0 | 739 s |
|  | Quota | 22 | 0 | - | 1,551 | 0 | 10 s |
|  | **Quota and threshold** | 22 | 0 | - | 1,562 | 0 | 10 s |

No controller stranded a device. The small language has no target; each of its phones checks in once, and trains for 300 s.

- **The quota** alone gives all of the accuracy. A new task assumes that every device completes, so its first rounds fall short by their dropouts. Here that took them under the floor, and their extensions filled them.
- **The threshold** removes 97% of the refused requests, and 40% of the wait. It costs six rounds that miss their target when the supply falls to a quarter at once, which happens four times in that day.
- **Moving the deadline for a reservation** is what the small language needs. With only the extension at the deadline, 17 of 31 rounds abort, and a phone waits 12 minutes:
  a phone that trains for longer than one extension never joins the round that needs it.

Reservations cost about 330 ledger writes for a round of 1,700, at three nodes. The clock's own are 360.

## Real processes

The ignored service test `supply` compresses the day into 20 rounds of 12 s, with a target of 1,100, from 6,400 phones a round to 1,600. Its one complete run passed: 18 rounds had 1,087 to 1,151 members, through the crash of an aggregator. The earlier runs follow.
On a 32-core host with a load average of 70 to 330, two runs failed: check-ins queued for up to 20 s, and 92 reserved uploads of one run missed their window of 2.4 s.
Three changes followed, whose separate gains were not measured: fewer writes of the sample under a queue, a hold with 1 s of padding, and a client that subtracts the time of its reservation.
A third run, at a load average of 80 to 100, was stopped after five rounds. They had 1,077 to 1,103 members, no upload failed, and the median check-in took 8 to 19 ms.

## Wrong guesses

- An extended round first sized its second wave with the assumed completion rate of 1. The first round of the small language then came closer in each wave, and was aborted at its limit. It now uses its own rate.
- A hold as one number. A device that sleeps needs a time that survives an earlier round's early close, and one that follows a postponed round needs an offset from its opening.
- Devices kept their distance from the deadline. Each extension would have moved every waiting upload, so they now keep it from the opening.
- An early close shortens a fleet's rounds. Upload times are spread over the round, so with any dropout it rarely does. The quota, not the close, holds the cohort at its target.

## Privacy

A device takes the lower of the threshold and the task's rate, so a server can only remove devices from a cohort, which it always could by refusing their uploads. The accounting never counted selection as amplification,
and the noise is sized for `min_member_count`, below which no target can be.
