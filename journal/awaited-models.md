# A round waits for its model

## Problem

A synchronous trainer has the model of round N+1 only after the result of round N, when N+1 is already open. In that gap the
round admitted "no model", and its first member fixed that. One stock client without a model aborted both rounds of a trial,
in which 1,020 honest phones got `wrong_model`. The same clock aborted every round of an unused task, and paged after 10 minutes.

## Options

| Option | Why not |
|---|---|
| Assign rounds ahead | Phones train on a stale model, or every second round is empty |
| A round inherits the previous model | The first member then fixes the old model instead of none |
| Refuse uploads without a model, but let the clock run | The trainer's time comes out of the phones', and an idle task still aborts |
| `rounds/current` fails with a retryable error during the wait | Old phones would retry unchanged, but the trainer could not learn the round, nor a phone the latest outcome |
| `has_models` in the signed task | A new task digest, so the phones of 0.2.0 would stop. No guarantee to a device depends on it |
| **`has_models` in the trust file; the round is paused until its assignment** | Chosen |

The reply to `rounds/current` is unchanged: in a task with models, the zero digest means that the round waits. A phone with an
old trust file therefore gets a local `wrong_model` during the wait, as before, and keeps its update.

A model now exists before any upload is admitted, and never changes. So the check at the start of an upload replaces five
others, and a task without models no longer writes a record before each round's first batch. The append still requires the
record's version, which stops a late batch from joining a restored round.

## Wrong guesses

- Reusing the pause for a missing announcement. Its end counts as an interruption, and so as a loss, which would double every
  underfilled round. The wait for a model is a pause that loses nothing.
- Taking a round with members and no record to have no model. A node reads the log after the head, so it can see members before
  their model. Only the clock and the assignment look at members, and the assignment reads the head again.
- Silencing the abort alert whenever a round waits. Every round of a healthy trainer waits briefly, which would restart the
  alert's 10 minutes. It takes 5 minutes of waiting.

## Time after a restart

A rollback looks like a restart of all aggregators, and only a device's witness reveals it. Four kinds of round closed at once
or nearly so after a restart: an empty one, a short one, one recorded past its deadline, and one at its limit of 2 D. Each restart now
leaves 10 s, the client's longest wait for a silent node. "Always" and "bounded" conflict, so the allowance ends 10 s after the
deadline from the other rules: only a further restart within those 10 s gets less. The two tests of the bound grew by that much.
