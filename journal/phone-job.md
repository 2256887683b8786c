# A phone's whole job

## Problem

An app needed about 30 lines and 14 concepts to reach one receipt, without errors or scheduling. The Android sample never checked in, so it could not follow a changing model.
The rest of the logic would have been written twice, in the two languages that cannot run here on their real platforms.

## Where the logic lives

| Option | Verdict |
|---|---|
| Kotlin and Swift each chain the transfers | Not built. About 500 lines twice, with 25 exceptions to sort in each. |
| Straight-line Rust that calls back for HTTP, sleep and training | Not built. It is the shortest, but an interrupt would have to cross a native frame, and a test could not stop it between two steps. |
| **A state machine in Rust that returns five kinds of step** | Chosen. Each driver is one loop of about 25 lines. |

## Its state

A stored position would have to agree with the upload's record and the device file after any kill. So the job stores no position.
It adds two facts to a round's files, the selection and the trained change, and derives each step from the files and a fresh schedule. No wall-clock time is stored.

- The change is stored before its encoding. A kill between the history's write and the upload's record then prepares the same update for the same round, and a repeated change can be encoded again with weight 0.
- An event precedes the deletion that follows it, so a kill repeats an event and never loses one.
- A result is checked only once the schedule shows that it exists. A late outcome therefore holds no long poll open, and delays no later round.

A test ends a run after each number of steps, and requires one body, one receipt and one check.

## Time

WorkManager and `BGTaskScheduler` start work no sooner than asked, and maybe much later. An upload's margin is about 15 s.
So a check-in takes only an upload time within the current run. If the device's round opens later, it returns shortly before it must train, without a reservation.

| Android scheduling | Verdict |
|---|---|
| Periodic work with `setNextScheduleTimeOverride` | Its documentation enforces 15 minutes between runs, which is five rounds |
| One-time work that appends its successor | A kill between the append and the result leaves two chains |
| **One-time work that replaces itself** | Chosen: one transaction |

On iOS the job uses no background session. An upload of 6 MB takes 5 s of a run of minutes, the system may postpone a background request past the deadline, and a dropout costs the round nothing.

## A silent aggregator

Each transfer began at a random URL and waited 30 s for it. A round has at least four transfers, so one paused aggregator of three would have delayed most rounds, and some beyond their margin.
The job now starts each transfer where the last one ended, and stores that index during a round. Requests that an aggregator answers at once have the retry policy's timeout, which is 3 s and doubles.

## What is tested

No Android or WorkManager classes are in Debian 12 or conda-forge. The worker runs against test doubles, whose signatures were compared with WorkManager 2.9's published API file, and the iOS scheduling runs against a double of BackgroundTasks.
Ten rounds with eleven kills, a paused aggregator and a reshape took 71 s on three busy cores.

The Swift driver first crashed on Linux. The guess was the cancellation of a running request, which is known to crash there. It was `NSCondition.wait(until: .distantFuture)`, which traps.
