# `backup` omitted a model that only a slow store had

**Found by.** A model-run test of the stores' listings, on real processes.

**How it showed.** One store had missed the open round's model, a second was formatted, and the third replied after 0.7 s. `backup` succeeded without the model.

**Cause.** It copied the names that a prompt majority had listed. After a format, a majority may lack a file.

**Fix.** While the ledger records a store without a repair, the backup's listings wait for every store.

**Cost.** During that time, a silent store delays a backup by its timeouts.

**Test.** `a_backup_has_the_model_that_only_a_slow_store_has` in `onesum-aggregator`.
