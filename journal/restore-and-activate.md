# Restore loads data, and activate switches ledgers

**Problem.** `onesum restore` copied a backup, chose the stores, and made its ledger the task's. It could not tell a test of a backup from a real restore,
so a test that named the live replicas took the task over whenever its aggregators were down. `--take-over-stores` meant five different things.
Other commands checked their ledger only if the caller remembered to: `close`, `abort`, `repair` and `backup` succeeded on a copy of etcd, and without any replica.

`remove-store` had a fault of the same kind. It ignored missing rounds unless it inferred that the store had changed its disk. On release 0.4.0, with one store that had missed a round,
one emptied and the third unreachable, it removed the third with exit code 0, and the round answered `outcome_lost`.

## Decision

- `restore` writes to its own ledger and adds blobs. It changes the replicas' mark only for a ledger that is already the task's.
- `activate --replace LEDGER_ID` raises the generation and names the ledger in the map, in one transaction.
- Every other command is a method of `VerifiedLedger`, which only a comparison with three replicas constructs.
- `remove-store` refuses whenever the stores that remain lack a round. It infers nothing about disks.

## Options

**The loss of the ledger and all stores.** Nothing then holds a usable map.

| Option | Commands with three stores | Why not |
|---|--:|---|
| Restore the backup's map, activate, format each store, restore again | 6 | It needs a backup. It remains the way for a ledger snapshot without stores. |
| `restore --format-stores` | 2 | A second command would label volumes, and a missing mount looks like a lost disk. |
| `format`, `restore`, `activate` | 3 | Chosen. It is the same with or without a backup, and for a test of one. |

**Repeating a command after it has written a label.** A random volume id would need a record of the unfinished command, and a rule for abandoned records.
Instead each id is a hash of ids that the map already has, so a repetition recognizes its label. Only `format` keeps a record, the cluster id.
The first form for `add-store` hashed the count of removed stores, and could not continue after a concurrent removal. `two_commands_lose_no_update` found that.

**Lost revocations.** Since `revoke` needs a verified ledger, the first procedure was to activate and then repeat the commands. That admitted the devices in between,
which the deterministic simulation forbids. `activate --revoke FILE` writes them before the generation rises.

## Cost

A restore takes two commands. `backup` no longer works while the replicas are down. After a round's files are lost for good, each removal from the archive needs `--accept-lost-results`.
