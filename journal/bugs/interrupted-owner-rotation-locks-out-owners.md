# An interrupted rotation of the owner keys locked out every later command

**Found by.** A model-run test of the operator's tools, as a lead.

**How it showed.** `rotate-owner-keys` was killed while it waited for permits. A later `update-host` delivered them, and the aggregators completed the change. Each command that signs, `recover` included, then failed with "not one of the roster's owner_keys".

**Cause.** The new keys were still in `authority/staged-owners`, which only a repeated rotation read.

**Fix.** If the roster has the staged keys, commands sign with them, and warn that the rotation should be repeated.

**Rejected.** Withdrawing the change when the command ends: a killed command runs no code, and some hosts may have their permit already. An operator who rotates after a theft also needs the change to complete. So it stays pending, like every roster change, and the manual says so.

**Test.** `test_the_staged_owner_keys_sign_once_an_update_has_completed_their_rotation` in `tests/system/test_rebuilds.py`.
