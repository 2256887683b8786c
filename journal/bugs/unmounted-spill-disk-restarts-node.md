# With the default spill directory, a node restarted at the unmount

**Found by.** A model-run test of [the fix for a replaced spill disk](replaced-spill-disk-stays-unready.md).

**Symptom.** After its restart, the node spilled onto the file system below the mount point.

**Cause.** The confinement's check for replaced directories ended the node first, and did not tell an unmount from a new disk.

**Fix.** Both checks use `Mount::is_below`, so it covers the directories of stores too. Its first version [had a regression](remounted-disk-stays-denied.md).

**Cost.** To go on without a disk of its own, a node needs a restart by the operator.

**Test.** `reproductions/history/unmounted-spill-disk-restarts-node.py`, which was an expected failure. Its `--control` forbade the restart that a confined node needs for any new disk, and now permits that.
