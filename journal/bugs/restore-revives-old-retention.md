# `restore` brought back a smaller `retained_rounds`

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** The setting was raised after the last backup, and the ledger was lost. After `restore`, retained results were deleted
from intact stores.

**Cause.** The fix of [added-aggregator-deletes-retained-results](added-aggregator-deletes-retained-results.md) let the backup's setting
replace a node's, and recorded the boundary that followed before the node corrected it.

**Fix.** A merge takes each node's larger setting. Only maintenance records a boundary, and only once the record has its own node's current
setting.

**Test.** `reproductions/recovery/restore-revives-old-retention.py`.

**Cost.** None.
