# The deterministic simulation

## Problem

Fault runs with real processes fix the sequence of faults but not their interleaving, and take minutes each. They
never restored the ledger, and the round clock's own simulation had no failed write. Five defects of 0.1.0 escaped
that way. We wanted 200,000 replayable runs of the real code, at about 0.3 CPU-seconds each, without lowering the floor
of 1,000 members.

## Choices

**Tokio's paused clock, on one runtime.** The product already reaches the ledger, stores, replicas and aggregators
through four traits, so turmoil's and madsim's simulated sockets were not needed; neither was built. The price is that a
crash cannot drop the tasks that the product spawns itself. They are fenced instead: their calls never return.

**Replace `getrandom` and `clock_gettime` in the executable.** Passing generators in would have had to reach hash
keys, `select!`, the client's jitter and its mask secrets, and the last must never be seedable. Two symbols cover
all of them, and the first build replayed exactly.

**Fork after a shared prefix.** A member costs an estimated 1.5 ms: its preparation, signatures, and a key exchange at each of
four replicas. So a published round costs five times the budget.

| Option | Verdict |
|---|---|
| Share prepared uploads | Saves only the phone's part |
| Memoize signatures and key exchanges | Needs a hook in verification code, or a second build with patched dependencies |
| Mostly rounds under the floor | Never reaches the release |
| Run the first 1,000 members once and fork 50 seeds | Chosen: no product change, and every member uses the real client |

A seed costs 0.33 to 0.47 CPU-seconds on a shared host with a load average of 25 to 75, which misses the aim. About 60% is
curve arithmetic in the product; a restarted replica, for one, must receive its 1,000 entries again. We kept those faults.

## The five defects

First failing seed. For 0.1.0's aggregator these are seeds of the first version of the simulation. Seeds shift with
every change to the code. For the halt, it is the first seed whose trace shows the refused vote; others halt on deleted checkpoints.

| Defect | In 0.1.0's aggregator | Put back by its patch |
|---|---|---|
| A restore publishes without receipted updates | 9 | 9 |
| A restore after the release halts the task | 502 | 136 |
| A stale view answers `outcome_pending` | 1 | 10 |
| A crash loop holds a round open | 48 | 51 |
| A failed ledger call cancels the extension after a total restart | 8167 | 35 |

The last was not isolated in 7,500 seeds at first. Simulated phones asked again at once, before the tick whose reply
could be lost, so they now return up to 10 s late. Six total restarts of a full round among 20,000 seeds then closed early.
Only 8167 passed once the old timer kept its restart across its own write; the other five have causes that we did not trace.

## What it found in the restructured aggregator

| Rate | Defect | Fix |
|---|---|---|
| 2 in 8,000 | A round finished between the reads of the head and of its log. The view showed it open without its last members, who got `no_receipt` | An absent log is confirmed by a second read of the head. That adds one scan per poll while a round is empty |
| 1 in 8,000 | A rollback removed batches but no tick, and a running node kept a divergent log | The tips are compared with the copy |
| 2 in 8,000 | A running node missed both an outcome and its rollback, and answered `outcome_pending` | After a gap in its reads a node checks the ledger against the replicas, which now get each outcome first. The same holds for `no_receipt` |
| 1 in 15,000 | A delayed append reached the restored ledger, so the abort listed a refused device | Such an abort lists nobody |

Asking the replicas before every `outcome_pending` would need no assumption about the length of a restore, but would put
signatures on the path of 40,000 long polls. So a restore is assumed to stop the ledger for a second, and the simulation's do.

## Wrong guesses

- "A round is open for a whole duration" failed 14% of seeds: the flush counts towards the next round, by design.
- The simulated store link lacked the real client's 10 s stall timeout, and a finalizer hung on one lost reply.
- Two restores in a row can leave the ledger newer than the stores, which needs `onesum abort`.
- A phone cannot get a verdict in a round whose member list every store has lost.
- A request that was still open at the end was missing from the history.

## Validation and models

Faulty phones come in bursts with one start and one upload time, so that they share batches. In seeds 0..4000, 6,077
batches were void, and 321 unsaved batches held an invalid upload.

| Rate | Finding | Response |
|---|---|---|
| 5 in 1,200 | A round's first batch reached a restored ledger that had lost the round's model. The certified list failed its audit | An append requires the model's record. We predicted this from the code, and added a profile for it, since 600 unbiased seeds missed it |
| By reading | A node that missed an outcome and its rollback accepted a model for that round | The call waits for the comparison with the replicas |
| 2 in 600 | `wrong_model` for the model that the outcome later certified, after a restore lost the assignment | The reply was true when given. The check exempts only replies from between the snapshot and the restore |
| 1 in 2,000 | A restore lost a refusal, and the device's valid upload joined | Documented. The sum is exact; preventing it needs watermarks that cover refusals |
| 2 in 2,000 | A repeated assignment got `round_closed`, although its first request had taken effect | Documented. Our check had assumed more than the API says |

The first port took 0.81 CPU-seconds per seed, and the last 0.61, but the host's load differed, and no gain is shown for either
change below. In a profile of one group's seeds, the replicas' entries take 25%, page faults 10%, validation replies 8% and the phones 6%.

| Change | Evidence |
|---|---|
| Keep validation exchanges out of the history | Zeroizing the prefix's replies was 4% of the profile |
| Feed the prefix's last members before the fork, and disable huge pages | The trace loses one request per replica; clearing pages was 3% of a profile. Side by side, with other changes that added uploads: 0.733, 0.694 and 0.623 s before, and 0.735, 0.687 and 0.623 s after |
