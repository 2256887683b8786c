# A moved directory stops every aggregator (open)

**Found by.** A model-run test of the fixes to stores and backups, on real processes.

**How it shows.** With etcd and directories, store-0 was removed, and `stores` lists the current ones. After the first is renamed, no aggregator is ready, and `restore --take-over-stores` fails. Nothing is lost.

**Cause.** An unknown path gets its index as its id. That id is removed, so its binding is never read.

**State.** No fix was attempted, for lack of time. The rule for URLs does not apply, since another node may reach the removed directory under an unknown path. Read such a directory's binding before it is dropped.

**Test.** `reproductions/recovery/moved-directory-gets-removed-id.py`, an expected failure.
