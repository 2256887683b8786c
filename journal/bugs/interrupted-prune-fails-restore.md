# An interrupted `backup --prune` made `restore` fail

**Found by.** A model-run test of the operator's tools, on real processes. No release had the bug.

**Symptom.** The command was killed after its deletions. Every `restore` of that backup then called up to 20 intact rounds damaged, and exited with 1.

**Cause.** The command saved only the new retention boundary in the earlier manifest. Pages of commitments expire by the pending round instead, so that manifest still expected them. It was also written after the deletions.

**Fix.** The manifest drops each expired name, and is written before the deletions. If that write fails, as on a full disk, it is repeated after them.

**Test.** `test_a_backup_that_fails_after_pruning_commitments_still_restores` in `tests/system/test_missing_files.py`.
