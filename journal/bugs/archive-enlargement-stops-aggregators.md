# The advice of `repair` stopped every aggregator

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** With one configured and two added stores, `archive_store_count = 3` failed each start.

**Cause.** The count was checked before the ledger's added stores applied.

**Fix.** It is checked with them.

**Test.** `reproductions/recovery/archive-enlargement-stops-aggregators.py`.

**Cost.** None.
