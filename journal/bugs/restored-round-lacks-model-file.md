# A restored round lacks its model's file

**Found by.** A reading of the code, and then a model-run test on real processes.

**How it shows.** Every store is lost, and the backup is older than a `publish-model`. The round keeps its model, but devices get `model_not_published` until the trainer repeats the command.

**Cause.** The ledger and the replicas hold only the digest. The file's last copy on a server was lost with the stores.

**Fix.** No server can return the file, so [the trainer publishes it again](../recovery-from-old-states.md#a-models-file-after-the-loss-of-every-store). `restore` names each such model for other trainers.

**Test.** `test_a_restarted_trainer_publishes_the_files_that_every_store_has_lost`.
