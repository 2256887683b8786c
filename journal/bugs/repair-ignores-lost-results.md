# `repair` succeeded although retained results had no copy

**Found by.** A model-run test of storage faults.

**How it showed.** After every store was formatted, `repair` said "every blob has all its copies".

**Cause.** It compared the stores' listings only with each other.

**Fix.** It now runs the check of `remove-store`, against the certified rounds and the records' schemas. `--accept-lost-results` records a permanent loss in the ledger, so later runs fail only for new ones.

**Cost.** It reads each retained certificate. After a permanent loss, the operator must pass the option once.

**Test.** `test_repair_fails_for_each_new_loss_until_it_is_restored_or_accepted` in `tests/system/test_missing_files.py`.
