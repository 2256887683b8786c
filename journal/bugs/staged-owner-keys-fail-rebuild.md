# After an interrupted rotation of the owner keys, `recover --backup` signed with the old ones

**Found by.** A model-run test of the fix that made commands use the staged keys, on real processes.

**How it showed.** `rotate-owner-keys` was killed, an update completed its change, and a backup followed. After the loss of every host, the recovery refused the old keys, and the rotation could not be repeated without replicas.

**Cause.** `recover` selected its keys by the replicas' roster, or else by the ledger's. The recovery's base can also come from the stores or from a task history, which had the new roster.

**Fix.** If the base refuses the authority's keys, `recover` signs with the staged ones.

**Test.** `test_the_staged_owner_keys_sign_a_rebuild_from_a_later_backup` in `tests/system/test_rebuilds.py`.
