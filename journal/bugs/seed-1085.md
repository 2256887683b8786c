# Seed 1085: hopeless repairs were repeated at their full size

**Found by.** The deterministic simulation, after other changes had shifted its timing.

**How it showed.** All six replicas had lost their state, so two rounds could never be repaired. The finalizer's attempts took about 20 s of CPU time for each simulated second, and the seed exceeded its limit of 120 s.

**Cause.** After a failed repair, the next request has one batch instead of 256 members. But its success made the request after it large again. The round's first batches could still be repaired, so each of them cost a failed repair of 256 members at every replica.

**Fix.** A replica's requests stay short until its progress has passed the end of the failed one. That end is kept for each round, and is recorded before the repair, which the finalizer may drop.

**A wrong guess.** The first fix blamed only the dropped repairs and the record that all rounds shared. The seed still failed, and its trace then showed the alternation.

**Cost.** After a failed or abandoned repair, up to 256 members are fed one batch at a time.

**Test.** Seed 1085.
