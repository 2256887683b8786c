# An enlarged archive blocked the restore

**Found by.** A model-run test of an earlier fix, on real processes.

**How it showed.** A task began with one store, got two more and `archive_store_count = 3`. After a ledger loss, `restore` failed with "the archive needs 3 stores".

**Cause.** The command required the whole archive before it read the backup's added stores.

**Fix.** In that case it first gives the ledger those changes, through a connection that writes no blob, and then connects again.

**Cost.** None.

**Test.** `reproductions/recovery/enlarged-archive-blocks-restore.py`.
