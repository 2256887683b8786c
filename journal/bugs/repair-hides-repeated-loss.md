# `repair` approved another loss of files that had been accepted as lost and then restored

**Found by.** A model-run test of this release's fixes.

**How it showed.** `repair` exited with 0 while rounds answered `outcome_lost`, although a backup had them.

**Cause.** Only `--accept-lost-results` rewrote the record of accepted losses.

**Fix.** Each check removes from the record what is present again. `restore` makes that check too, if the ledger is active and has such a record.

**Cost.** One more read of the ledger for each task.

**Test.** `test_repair_reports_another_loss_of_restored_files`.
