# Overload after a zone's loss outlasted the loss

**Found by.** A model-run load test on separate machines, and then a model-run test of overload on one.

**How it showed.** Twenty tasks took 180 uploads a second before a zone stopped for 60 s, and 18 from 30 to 70 s after its return.

**Cause.** The remaining replicas saturated, [each task's window](many-tasks-defeat-admission.md) shrank, and [the refused phones' handshakes](short-outage-collapses-intake.md) then took the aggregators' CPU.

**Fix.** Those of both bugs. In one run, all 167 phones a second got in again within 20 s. [The measurements](../overload-collapse.md).

**Test.** `all_intake_returns_after_an_outage_with_one_task_or_forty` covers the window, and `a_busy_background_runtime_leaves_one_turn_for_each_timeout` the handshakes. No test in CI repeats the whole case on real processes.
