# A drill with the live directories mounted deleted their checkpoints

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** A drill had its own SQLite ledger, and the live blob directories mounted at the same relative paths.

**Cause.** An equal relative path counted as a copy of the whole deployment.

**Fix.** The binding has the file identities of the directory and of the parent that it shares with the ledger. The same directory under
another parent needs `--take-over-stores`.

**Test.** `reproductions/recovery/drill-on-mounted-directories.py`.

**Cost.** None.
