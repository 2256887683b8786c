# An update that was refused as revoked was in the sum

A model-run check of request histories found it, and a model-run test of the Kotlin client found it again.

**How it showed.** An aggregator was paused with a device's complete upload, or the upload's last byte was delayed. The operator revoked the device, and its
retry at another node got `revoked`, which clients report as not saved. The first node then committed the upload.

**Cause.** Only the start of a request checked revocations.

**Fix.** A node checks each batch against the list, and the append requires that the [fence](bulk-revoke-stops-intake.md), which each command writes last, is unchanged. After a
conflict it checks again. Before it answers `revoked`, a node reads the ledger,
since an attempt may have been committed just before the revocation. That device gets its receipt.

A verdict in the round's log was the first plan, because it would also outlast `revoke --undo`. It was dropped: after an undo the same upload is accepted in the same
round, and a server cannot tell that from a delayed attempt. `revoked` is therefore final for as long as the revocation stands.
One condition per device was not possible, since a transaction has at most 128.

**Tests.** `a_delayed_batch_does_not_add_a_device_that_was_told_revoked` gets a receipt without the fix.
`a_batch_is_appended_although_another_device_was_revoked_meanwhile` covers the retry.

**Cost.** Each command makes the appends in flight repeat once. A `revoked` reply shares a read of the ledger and of three replicas with other requests. The ledger has one new key.
