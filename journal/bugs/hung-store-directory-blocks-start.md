# No aggregator started while one store's mount hung

**Found by.** A model-run test with a FUSE mount that never answers, over one of three store directories.

**Cause.** The confinement opens each directory before the process has a second thread, so nothing could time out. With SQLite, the start then resolved each directory's path, also without a timeout.

**Fix.** One thread probes each store directory. It first confines itself to none of the node's files, since `stat` and `statfs` need no right, so a probe that hangs leaves no unconfined thread.
A directory that is silent for 5 s gets no rule, and the search for secrets skips it. When it returns, the check for replaced directories restarts the node if it needs a rule.
That check now runs for each directory by itself. The resolution of a path has a timeout too.

**Cost.** A start beside a hung mount waits for those timeouts.

**Rejected.** A probe in a child process, which needs a hidden command and leaves a process that may not be killable.

**Test.** `reproductions/recovery/hung-store-directory-blocks-start.py`, which failed before.
