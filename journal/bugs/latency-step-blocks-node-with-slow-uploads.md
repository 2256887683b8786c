# A rise in latency blocked a node for as long as its slow uploads lasted

**Found by.** A model-run test of [the fix for a latency step](latency-step-limits-uploads.md).

**How it showed.** Beside 30 uploads of 60 s, a rise of 150 ms made a ready node refuse 89 of 90 new uploads.

**Cause.** A steady rate of bytes counted as saturation. Uploads that their own uplinks limit keep their rate too.

**Fix.** After 6 s the node admits a third more uploads as a trial. If the rate rises by a sixth, nothing was saturated, and the delay becomes the base.

**Cost.** A link that is saturated gets a third more uploads, once. Refusals last until the trial has ended.

**Test.** `a_lasting_delay_limits_the_uploads_only_if_they_explain_it`.
