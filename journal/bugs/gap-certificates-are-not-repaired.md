# Certificates in a gap were never repaired

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** After a recovery from an empty ledger, a store that lost its certificates regained that of round 1, but not that of round
1,000,001.

**Cause.** Maintenance skipped every group of certificates inside a gap.

**Fix.** The rotation includes each group in which an epoch begins, and continues into a gap until a group is empty.

**Test.** `absence::certificates_inside_a_gap_are_repaired`.
The test fails without the fix.

**Cost.** One more listing in some passes.

**Rejected.** Rotating through all groups. Each recovery adds about 1,000, which are four hours of passes.
