# One damaged blob kept `remove-store --accept-lost-results` from finishing

**Found by.** A model-run test of the operator's tools.

**How it showed.** The only store of an archive had a corrupt certificate. Every removal failed after the drain had begun, so the service needed the failing disk.

**Cause.** An incomplete repair ended the removal, whatever the option said.

**Fix.** With the option, blobs that no store can read are printed and left. Without it, the error names the option, and a corrupt certificate of a retained round refuses the removal before the drain.

**Cost.** None.

**Test.** `test_a_store_with_a_damaged_blob_is_removed_once_that_loss_is_accepted` in `tests/system/test_missing_files.py`.
