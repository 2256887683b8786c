# Two recoveries from one copy used the same round numbers

**Found by** a model-run test of recoveries.

**How it showed.** A copy was recovered, and round 1,000,001 was published and backed up. The same copy was recovered again, with `restore`
before and after, and published that round with another sum.

**Cause.** A backup had no epoch chain, and `recover` knew only the ledger and the authority's file.

**Fix.** `restore` stores the backup's chain and latest certificate as the pending witness before it needs a replica. `recover` extends that
chain, and begins its gap after that certificate and never before the previous epoch's gap. A backup of an earlier release has no chain, so
the votes alone show that a certificate is from an unknown epoch.

**Test.** `second_recovery_from_one_copy_continues_after_the_backup` in `tests/service/histories.rs`, and
`a_gap_never_begins_before_that_of_the_previous_epoch`.
`second_recovery_from_one_copy_continues_after_the_backup` fails without the fix.

**Cost.** None beyond [the pending witness](restore-restarts-at-round-1.md). A recovery of which no ledger, store, backup or authority
file knows is still noticed only when a device returns.

**Rejected and failed attempts.** Moving the ledger to the backup's epoch would have let empty replicas enter that epoch a second time.
