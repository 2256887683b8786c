# Enlarged archive blocks restore

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** If the archive has more stores than `stores` lists, `restore` refuses an empty ledger.

**Cause.** The command requires the whole archive before it reads the backup's store changes.

**Fix to try.** Tolerate a short archive until those changes are merged.

**Test.** The expected failure in `reproductions/recovery/enlarged-archive-blocks-restore.py`.
