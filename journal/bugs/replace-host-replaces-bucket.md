# `replace-host` replaced the only bucket by an empty store server

**Found by.** A model-run test of the operator's commands.

**How it showed.** The lost host had an unused store node with the bucket's name in the map. The command formatted that node in the bucket's place, and an open round of 1,000 receipts was lost.

**Cause.** `replace-host` and `move-host` matched a node to the map by its name alone.

**Fix.** A node is the map's store only if the map has its old or its new address. Any other store stays where it is, with a warning.

**Cost.** None.

**Test.** `test_a_bucket_outlasts_the_host_of_the_store_node_with_its_name`.
