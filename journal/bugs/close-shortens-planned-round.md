# `onesum close` moved later deadlines earlier if the trainer set durations

**Found by.** A model-run check of recorded histories.

**How it showed.** After an early close of round 1, round 2 closed 17 s before its announced deadline.

**Cause.** The close added the remaining time to the next round's duration, which the trainer's plan then replaced.

**Fix.** The inherited time has its own field, and adds to whichever duration applies. See [the design](../round-duration-facts.md).

**Cost.** The clock record has version 5.

**Test.** `a_plan_applies_with_its_model_and_a_close_adds_to_it_in_either_order`.
