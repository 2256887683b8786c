# A restored round lacks its model's file (open)

**Found by.** A reading of the code, and then a model-run test on real processes.

**How it shows.** Every store is lost, and the backup is older than a `publish-model`. The round keeps its model, but devices get `model_not_published` until the trainer repeats the command.

**Cause.** The ledger and the replicas hold only the digest. The file's last copy on a server was lost with the stores.

**State.** No server can return the file. Dropping the assignment would let a round get a second model. A report by `restore` needs a new record, since an assignment by `set-model` never has a file.

**Test.** `reproductions/recovery/restored-round-lacks-model-file.py`, an expected failure.
