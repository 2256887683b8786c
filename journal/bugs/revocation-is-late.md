# Revoked devices got receipts for over 10 s

A model-run check of request histories found it.

**How it showed.** After one `revoke` of 1,000 devices, a node with a 40 ms round trip to etcd gave them receipts for over 10 s. An undo was as late.

**Cause.** The node read the changed shards of the list one after another, and meanwhile admitted uploads on the old list.

**Fix.** [The commit now enforces revocations](revoked-update-is-summed.md), so no delay gives a receipt. While its copy is behind, a node reads
the records of the devices in question instead. It also reads 32 shards at once.

The first version made uploads and commits wait for the copy. An older test, `a_slow_read_of_revocations_stalls_nothing_and_covers_only_the_changed_shard`, rejected that.

**Tests.** `a_delayed_batch_does_not_add_a_device_that_was_told_revoked` and `a_node_that_has_not_loaded_a_reinstatement_does_not_answer_revoked`. Both fail without the fix.

**Cost.** Until a node has loaded a change, each upload costs two more reads of the ledger.
