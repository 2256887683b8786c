# A file copy of etcd from before the upgrade still aborts the live round (open)

**Found by.** A model-run test of [the fix for copied ledgers](bug-copied-etcd-aborts-live-round.md), with the real programs of 650c5a4.

**Symptom.** A node on the copy is ready, and 1,000 receipts end in `storage_lost`.

**Cause.** A ledger without a record of its endpoints is admitted at any address.

**Not tried.** Such a node could contest the marks if its ledger is behind the replicas.

**Test.** `reproductions/recovery/etcd-copy-from-before-upgrade-aborts-round.py`, an expected failure. It deletes the record instead of running that build.
