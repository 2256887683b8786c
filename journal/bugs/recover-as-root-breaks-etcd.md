# After `recover` as root, etcd crashed at each start

**Found by.** A model-run test of the systemd units.

**Symptom.** After `recover` on a stopped one-host cluster, every member later exited with "failed to save Raft hard state and entries".

**Cause.** The command started the stopped members as its own user, and killed them. That left `wal/0.tmp` to root, and etcd needs that file only for its next 64 MB segment.

**Fix.** A command that root runs starts each stopped node as the owner of its directory. That one function serves `recover`, `migrate` and `add-store`, for etcd and for stores.
Changing the files' owner afterwards was rejected, since a killed command would skip it.

**Test.** `reproductions/service/recover-as-root-breaks-etcd.py`.

**Cost.** The nodes' users must be able to execute that `onesum`, as they are under systemd.
