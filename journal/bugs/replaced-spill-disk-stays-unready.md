# A node stayed unready after its broken spill disk was replaced

**Found by.** A model-run test of the fix for a full spill disk.

**How it showed.** The file system failed with EIO, and a new one was mounted. 20 s later, `/readyz` still asked for a repair.

**Cause.** The probe wrote only to the nameless file that the node had opened at its start.

**Fix.** At first only the docs and the message changed, which was no fix. A confined node [exits](replaced-directory-stays-unwritable.md) once it may not open the new directory, but any other stayed unready.
Now a node with a broken spill file exits once another file system holds the directory, and its supervisor restarts it. The file system below an unmounted disk does not count.

**Rejected.** Creating a new file in the running process, which confinement forbids on a later mount.

**Cost.** The restart loses the node's unfinished uploads.

**Test.** `reproductions/history/replaced-spill-disk-stays-unready.py`. Unlike the script that found the bug, it restarts a node that exits, as a supervisor does.
