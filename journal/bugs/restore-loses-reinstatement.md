# `restore` lost a `revoke --undo`

**Found by.** A model-run test of restores, on real processes.

**How it showed.** A ledger snapshot preceded the undo, and the backup followed it. `restore` exited with 0, and the device was revoked.

**Cause.** `restore` only added ids, but credited the ledger with the backup's count of commands.

**Fix.** The ledger and the manifest record reinstated devices. Where they disagree on a device, the one with more commands applies. So a
restore also no longer revokes a device that was reinstated after the backup.

**Test.** `backup_manifest::restore_repeats_a_reinstatement_that_the_ledger_lost`.
The test fails without the fix.

**Cost.** One ledger key per reinstated device. An undo by an earlier release has none.

**Rejected.** Replacing the ledger's list with the backup's. That would drop the commands that an operator repeats between two runs of
`restore`.
