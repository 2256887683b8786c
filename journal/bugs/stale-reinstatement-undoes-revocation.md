# An earlier `revoke --undo` cancelled a later revocation

**Found by** a model-run test of the fix of [restore-loses-reinstatement](restore-loses-reinstatement.md).

**How it showed.** After a recovery from an empty ledger, a device was revoked, and `restore` applied the backup's older reinstatement. With
an old ledger instead, `backup` dropped the only record of a revocation.

**Cause.** The ledger and the backup were ordered by their counts of commands. After a recovery that lost commands, the two count different
ones.

**Fix.** An epoch's start records the ledger's count. A backup of an earlier epoch is compared with that count, and changes no device whose
record was written in this epoch. `backup` refuses to overwrite one that has more commands until it is restored.

**Test.** `reinstatement_before_a_recovery_undoes_no_later_revocation` in `tests/service/histories.rs`.

**Cost.** A restore's own writes count as this epoch's. So if two backups of earlier epochs are restored in turn, the first decides a device
on which they differ; restore the latest first.
