# A device reported perfect privacy after a round without noise

**Found** by a reading of the client. `compute_spent_privacy()` was 0 after an exact round.

**Cause.** An attempt without noise has no cost in the history, and the total counted it as zero.

**Fix.** The guarantee is infinite if any attempt had no noise, as that of a schema without noise is.

A budget still counts only rounds with noise. Counting the others there would exclude a device from every later private task, and protect nothing that it has already sent.

**Test.** `a_round_without_noise_leaves_no_guarantee` failed before the fix.

**Cost.** Such a device learns what it has spent of its budget only from the error that exceeds it.
