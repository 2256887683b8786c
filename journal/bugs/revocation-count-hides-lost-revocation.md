# Two sets of revoke commands had one count

**Found by** a model-run test of the operator's commands.

**How it showed.** After a recovery from an old ledger, a device was revoked before the second `restore`. The next restore of the same
backup dropped that revocation unnoticed.

**Cause.** The ledger's count of 1 and the backup's count of 2 were merged by their maximum, although they counted different commands.

**Fix.** The backup's count is written with its revocations, before the replicas are asked. If the adopted ledger then has another set than
the backup, or than it had before under the same count, the restore counts as one more command.

**Test.** `revocation_between_a_recovery_and_its_restore_is_not_lost_unnoticed` in `tests/service/histories.rs`.

**Cost.** After such a restore, the next one needs a newer backup or `--accept-lost-revocations`.

**Rejected and failed attempts.** Counting that command before the adoption could make up for one that was really lost, and so hide it.
