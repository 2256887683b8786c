# `LocalCluster` hung in a forked child

**Found by.** A model-run test of the Python package.

**Symptom.** After the parent had started a cluster, the constructor never returned in a child, and ignored Ctrl-C.

**Cause.** Nodes are spawned by one permanent thread, which the child lacks.

**Fix.** The channel to that thread records its process's id, and another process starts its own.

**Cost.** None.

**Test.** `test_a_forked_child_starts_its_own_cluster` failed before the fix. The script that first showed it passed, and was then deleted.
