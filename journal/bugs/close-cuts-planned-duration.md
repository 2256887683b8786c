# `close` still moved later deadlines if the trainer planned long rounds

**Found by.** A model-run test of the fix of [close-shortens-planned-round](close-shortens-planned-round.md), which was incomplete.

**How it showed.** With a trainer's duration of 3,600 s on a task of 180 s, a close moved the next deadlines 2,338 s earlier.

**Cause.** A check-in takes its horizon from the latest round with a model, which can be the open one. The close looked only at later rounds.

**Fix.** The close includes the open round's plan.

**Cost.** A duration that a trainer has mistyped is passed on once more, and ends with the second close.

**Test.** `a_plan_applies_with_its_model_and_a_close_adds_to_it_in_either_order`.
