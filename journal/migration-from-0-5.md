# Upgrading from 0.5.0 with open rounds

**Problem.** Several fixes change the messages between aggregators and replicas, and some ledger records. Nodes of 0.5.0 therefore cannot run beside the new ones, and the upgrade needs a stop.
Unlike every earlier migration, it must keep the replicas' log and the unfinished rounds: their uploads have the same format, and a receipt is never dropped.

The hard part is the enclave. A round key counts only if the roster lists the binary that made it, and the roster of a 0.5.0 deployment lists only binaries that the new launcher refuses.
A recovery continues the roster as it is. So a deployment whose ledger the old release refuses, and whose roster lacks the new binary, could never be recovered.

| Option | Why it was not chosen |
|---|---|
| Stage the binary in service, with the old `upgrade-enclave` | That command refuses a binary of another release. |
| Stage it in service with the new command | The new program would have to speak the old replicas' messages, only so that old programs run. |
| Sign the roster change offline, and leave it pending for the first start, as the genesis is | The ledger is converted before anyone knows that a quorum of replicas can vote. If two disks turn out to be lost, neither release can recover. The authority's `chain.bin` would also lack the link, so a rebuild from a backup of 0.5.0 would return to the old roster. |
| Convert the ledger, and then call the usual `upgrade-enclave` | The same dead end, and two updates of each replica's host. |
| A new genesis, as for earlier releases | It voids the open rounds. |
| **The replicas decide the change first, without the ledger** | Chosen. |

`migrate` installs the binary, starts the replicas or waits for their hosts, and has them decide the roster change. Only then does it raise the deployment file's and the ledger's versions.
Until the replicas have decided, nothing that 0.5.0 reads has changed except the binary, which its `upgrade-enclave --activate` puts back.
The ledger learns of the link at the first start, as it does after a restore.

Two details matter:

- On separate hosts, the request is signed from the ledger's copy of the log's state, so that one update carries both the binary and the permit. That copy is never sent to a replica, since it would hide a reverted disk.
  Replicas that are behind it stop the migration.
- Each changed record has a reader for its previous version, which backups need anyway. The migration so rewrites one byte for each task, the version of its schedule. The first task's is last.

**Cost.** One stop. The old binary stays in the roster until `upgrade-enclave --retire`.
