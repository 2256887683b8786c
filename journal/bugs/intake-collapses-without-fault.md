# Intake collapsed without any fault

**Found by.** A model-run test of overload, as the control of a zone's loss.

**How it showed.** Once twenty tasks filled the aggregators' core, intake fell from 173 to 19 uploads a second within 100 s.

**Cause.** The first refusals began the cycle of [handshakes that displace uploads](short-outage-collapses-intake.md).

**Fix.** That of the same bug. At five times its capacity, an aggregator now keeps 65% of it. The twenty tasks were not run again without a fault. [The measurements](../overload-collapse.md).

**Test.** Those of `handshake_queue.rs`, and the case `cpu-small` of the saturation benchmark.
