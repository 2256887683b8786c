# One invalid upload stopped all receipts if the replicas were of 0.3

**Found by.** A model-run test of this release's changes to intake, before the release.

**Symptom.** An upgraded aggregator ran with the replicas of dcf348c. After one refused upload, every later one got `unavailable`.

**Cause.** A watermark that covers refusals has a new tag, which those replicas cannot decode. Nothing kept the two releases apart.

**Fix.** That aggregator now [refuses the unmigrated ledger](rolling-upgrade-stops-old-aggregators.md), and calls have version 4. If a replica's host is overlooked in an upgrade,
every call to it fails, and the log names the step.

**Test.** `programs_refuse_an_unmigrated_deployment_before_they_write` failed before the fix. `a_reply_of_an_earlier_release_names_the_upgrade` checks the message.

**Cost.** None.
