# A sealed round skipped the wait after a reboot

**Found** by a model-run test of [that wait](snapshot-publishes-twice.md). A round was closed while its checkpoint's stores were down, and then aborted. After a revert to a snapshot from between the two, it was published.

**Cause.** A round with a final watermark was exempt, on the wrong assumption that equal members give equal outcomes. They give equal sums, but an abort for lost storage depends on the stores.

**Fix.** No round is exempt. Exempting a decided release would not do, since such a round can still be aborted.

**Test.** `a_round_that_was_sealed_before_the_reboot_waits_too`.
The test fails without the fix.

**Cost.** A power loss during a finalization [needed an operator](power-loss-stalls-live-fleet.md) if the next model depended on that result, until devices could confirm.
