# Colluding members, or a model of its own, reveal a device's update (open)

**Found** by a model's review of the cryptography.

## 999 credentials

An aggregator fills a round with its own members and one victim.

**No check can tell.** The round equals one of 1,000 honest devices of which 999 send zero, and that round must be published with its exact sum. Only the enrolment authority knows who holds a credential.

| Safer default | Why not |
|---|---|
| A higher floor | It raises 999 in proportion, and aborts rounds that are promised a result. |
| A selection rate below 1 | The right rate is the cohort's share of the fleet, which `init` cannot know. Any fixed one aborts every round of a smaller fleet. |
| Noise | The sum is promised to be exact, and colluders leave their share of the noise out. |

**Test.** `reproductions/history/colluding-members-reveal-update.py`, an expected failure.

## A task without a schema binds no model

A task with a schema has models by default. One without sums integers of unknown origin, and the service cannot see whether they depend on anything from a server.
The library's own paths refuse to mix the two: such a task takes no model from a trainer, and a device that names one gets `WrongModel` before it uploads. What remains is an app that
gets a model elsewhere, and names none.

Making `--models` the default would refuse that app until it names a digest. But it would also stop every documented plain sum, the README's included, at `model_pending`, since these have no
trainer and no model to protect. The default was therefore kept.

**Test.** `reproductions/history/default-task-binds-no-model.py`, an expected failure.
