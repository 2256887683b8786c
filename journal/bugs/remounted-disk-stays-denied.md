# A store stayed unusable after its disk returned

**Found by** a model-run test of [the fix for unmounted disks](unmounted-spill-disk-restarts-node.md).

**How it showed.** The store answered "permission denied" until an operator restarted it. It took a quick remount, a directory below the mount point, or a link that moved from a mount point to a plain directory. The last was a regression of that fix.

**Cause.** An unmount ends a Landlock rule, but the node exited only if the directory's identity had changed. And every move off a mount point counted as an unmount.

**Fix.** A node exits when it is denied a directory that it could open at its start. An unmount needs the same resolved path.

**Cost.** A `chmod` that denies the directory restarts the node once.

**Test.** `reproductions/recovery/remounted-disk-stays-denied.py`.
