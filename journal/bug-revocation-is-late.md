# Revoked devices got receipts for over 10 s

A model-run check of request histories found it.

**How it showed.** After one `revoke` of 1,000 devices, a node with a 40 ms round trip to etcd gave them receipts for over 10 s. An undo was as late.

**Cause.** The node read the changed shards of the list one after another, and meanwhile admitted uploads on the old list.

**Fix.** [The commit now enforces revocations](bug-revoked-update-is-summed.md), so no delay gives a receipt. An upload also waits until the node has loaded the
changes that its view shows, and 32 shards are read at once.

**Tests.** `a_delayed_batch_does_not_add_a_device_that_was_told_revoked` and `a_node_that_has_not_loaded_a_reinstatement_does_not_answer_revoked`. Both fail without the fix.

**Cost.** After a change of all 256 shards, uploads wait for about nine round trips to the ledger.
