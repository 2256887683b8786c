# `onesum up` restarted a removed store

**Found** by a model-run test of the operator's procedures. A store that was stopped and deleted from `nodes.toml` listened again within 10 s.

**Cause.** The supervisor only added nodes from the manifest.

**Fix.** It reads the manifest before each restart, and forgets a node that is no longer listed. It stops no running node, since a half-saved manifest
would then stop the host. So the manual now deletes the table first.

**Test.** `restarts_no_node_that_was_removed_from_the_manifest` failed before the fix.

**Cost.** None.
