# A round announced the task's duration although its model had a shorter one

**Found by.** A model-run check of recorded histories.

**How it showed.** The first reply with the model said that 180 s remained, and the round closed 3 s later.

**Cause.** The assignment wrote the plan, but only the leader's next write copied its duration into the clock.

**Fix.** The deadline applies a plan that the clock lacks. See [the design](../round-duration-facts.md).

**Cost.** None.

**Test.** `a_plan_applies_with_its_model_and_a_close_adds_to_it_in_either_order`.
