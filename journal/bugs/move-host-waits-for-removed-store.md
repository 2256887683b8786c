# `move-host` waited an hour for a removed store

**Found by.** A model-run test of the operator's commands.

**How it showed.** After `remove-store`, the command held the deployment's lock long after the moved host was healthy.

**Cause.** It waited for each store node of the deployment file before it read the map.

**Fix.** It waits only for a store that the map has at that node's address.

**Cost.** None.

**Test.** `test_a_move_waits_for_no_removed_store`.
