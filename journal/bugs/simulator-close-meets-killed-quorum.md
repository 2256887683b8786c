# A simulation failed when its `close` met a killed quorum

**Found by.** A failure of `several_tasks_give_exact_sums_through_a_reshape_a_retirement_and_kills`, on a loaded machine.

**How it showed.** Every sum was exact, but the run failed with "cannot close round 8".

**Cause.** The simulator ran `onesum close` once. Its own faults had just killed two of four replicas, so the command rightly refused, and asked to be repeated.

**Fix.** The simulator repeats a `close` that reaches no quorum, for up to 60 s, and logs that. A second reader found that a first version also repeated a close after a halt. Any other error still fails the run. The scenario and its faults are unchanged.

**Test.** That test, in the runs where the two coincide. None forces them to.
