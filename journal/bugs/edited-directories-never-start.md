# With directory stores, a list without the removed one never started

**Found by.** A model-run test of a restore on the local backend.

**Symptom.** `restore` succeeded, and every aggregator then failed with "the archive needs 3 stores".

**Cause.** A SQLite ledger records a directory relative to itself, so no configured path matched a record. The first directory got its index, which was removed.

**Fix.** A process computes each directory's relative location when it connects, and takes the recorded id.

**Test.** `reproductions/recovery/edited-directories-never-start.py`, which fails with the programs of 650c5a4.
