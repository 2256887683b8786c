# A replaced blob directory stayed unwritable

**Found by.** A model-run test of storage, on real processes.

**How it showed.** Two directories outside `DIR/storage` were replaced in turn. Every aggregator got `Permission denied`, and intake stopped until a restart.

**Cause.** A Landlock rule belongs to an inode, and a confined process cannot add one.

**Fix.** An aggregator or store exits once one of its writable paths names another directory, which it may not open. Its supervisor starts it with a new rule.

**Cost.** Such a replacement restarts every aggregator, and so their unfinished uploads. Emptying the directory does not.

**Test.** `reproductions/storage/replaced-directory-stays-unwritable.py`.

**Rejected.** A rule on the parent, which may hold anything.
