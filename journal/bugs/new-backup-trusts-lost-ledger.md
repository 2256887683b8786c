# A backup into a new directory succeeded on a lost ledger

**Found by.** A model-run test of backups with one directory for each day.

**Symptom.** After etcd lost its disks, `backup NEW_DIR` exited with 0, without the epochs, the revocations and most certificates.

**Cause.** Only an earlier manifest could show that the ledger was behind.

**Fix.** `backup` first compares the ledger with every replica that answers, as `revoke --list` does, and writes nothing if they differ.
Copying the stores' files and failing afterwards was considered. It would leave a backup whose certificates its own epochs cannot verify.

**Tests.** `a_new_backup_is_refused_if_the_replicas_show_a_lost_revocation`, which failed without the fix. The model test of revocations now writes its backups with stopped replicas, so it still gets those of a lost ledger.

**Cost.** A silent replica delays a backup by 2 s. If no replica answers, nothing shows the loss.
