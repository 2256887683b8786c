# A long `revoke` stopped all intake

A model-run test of [the fix for late uploads of revoked devices](revoked-update-is-summed.md) found this regression. No release had it.

**How it showed.** During a `revoke` of 900,000 ids, with a 10 ms round trip to etcd, none of 60 other devices got a receipt.

**Cause.** An append required the version of `head/revocations`, which the command changes with each of its 14,300 transactions. That pause had been foreseen, and
wrongly accepted as a cost without a measurement.

**Fix.** An append requires a separate key, `head/revocation-fence`, which a command writes once at its end. A node answers `revoked` only once a fence follows the
revocation. If none comes within 2 s, because the command is long or was killed, the node writes one.

Pauses in the command would have made it several times slower, and would not have helped a node with a slow link. Changing `head/revocations` less often would have left a
killed command's last ids unknown to running nodes.

**Tests.** `a_running_revoke_command_fails_no_batch_of_other_devices` fails without the fix. `revoked_is_final_also_if_the_command_was_interrupted` covers the node's own fence.

**Cost.** While a command runs, `revoked` takes up to 2 s, and appends repeat about that often if revoked devices keep uploading.
