# With the default spill directory, a node restarts at the unmount (open)

**Found by.** A model-run test of [the fix for a replaced spill disk](bug-replaced-spill-disk-stays-unready.md).

**Symptom.** After its restart, the node spills onto the file system below the mount point.

**Cause.** The confinement's check for replaced directories ends the node first, and does not tell an unmount from a new disk.

**Not tried.** That check could use the rule of `is_disk_replaced`.

**Test.** `reproductions/history/unmounted-spill-disk-restarts-node.py`, an expected failure.
