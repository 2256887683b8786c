# `repair` approved the replacement of a checkpoint's only intact copy

**Found by.** A model-run test of the operator's tools.

**How it showed.** One of a checkpoint's two copies had a flipped bit. `repair` said that a store could be replaced, and the round then got no outcome.

**Cause.** Without `--scrub`, it read one byte of each copy.

**Fix.** It checks the digests of the blobs of unfinished rounds in every mode.

**Cost.** A plain repair reads both copies of those blobs.

**Test.** `test_repair_rewrites_a_corrupt_copy_of_a_checkpoint` in `tests/system/test_missing_files.py`.
