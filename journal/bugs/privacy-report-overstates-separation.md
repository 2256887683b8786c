# The privacy report counted a recovery's gap as separation

**Found by.** A model-run test of training, on real processes.

**How it showed.** Devices joined two consecutive rounds around a recovery, and `min_separation` was 1,000,000,000.

**Cause.** The report subtracted round numbers.

**Fix.** It counts only [the rounds that the lineage has recorded](privacy-report-gives-separation-0.md).

**Cost.** None.

**Test.** `a_gap_adds_no_separation` in `onesum-training`.
