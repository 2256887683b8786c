# A version for each revocation

## Problem

A ledger, a backup and the replicas' mark each held a count of revoke commands. Six fixes patched how those counts were compared, and testers
broke each one. The count did two jobs, and neither well: it ordered two decisions about one device, and it showed that a ledger was complete.
After a recovery that loses commands, two counts are of different commands.

## Design

- **Order.** Each device's record holds the version of its latest decision: the epoch, and a sequence number. A merge keeps the larger, or the revocation
  if [epoch and sequence disagree](bugs/forked-epoch-undoes-revocation.md). It is commutative and can be repeated. `backup` merges too, and fails if that would change a device.
- **Completeness.** The lineage, and so the mark, holds the last sequence number of *each* epoch. Within an epoch a command is confirmed only on a ledger that has
  all earlier ones, so one number describes a prefix. No epoch's number stands for another's.
- **The sequence** is one more than any that the ledger knows, and at least the Unix time in microseconds. The clock decides only where nothing else can:
  between two copies of a deployment in one epoch, and between a command that failed and the one that follows a rollback. Half of the model's seeds draw the clock at random.
- **Concurrent writers.** Each raises `decision-clock` and then requires it unchanged, so the order of writes is that of versions.
- **Earlier builds.** `migrate` gives every record a version below all new ones. Where the order is unknown, the revocation wins.

`reinstatements.rs`, the restored count and the comparison of record versions with the epoch's start are gone.

## Rejected

| Option | Why not |
|---|---|
| One number, with the epoch in its upper half | A backup of a later epoch then covers a mark of an earlier one, although that recovery may have begun with an empty ledger. |
| A digest of the revoked devices in the mark | A backup that holds a failed command would be refused, and aggregators could not tell an older mark from a loss. |
| A condition on `head/revocations` for each write | A short command would wait for a long one, which changes that key with every transaction. |
| A condition per device | It halves the devices per transaction again, and needs a read of each. |

## Cost

Version 3 of the lineage and of the mark's summary, and version 4 of the backup manifest. A record has a value of 22 bytes, and a mark 24 bytes per epoch with commands.
A transaction holds 41 to 61 devices instead of 63, and one more condition. `migrate` rewrites every revocation once.

## What remains

Release 0.2.0 recorded neither a count nor a reinstatement, so a device that its backup lists and its ledger lacks may be either. `backup` then asks the operator,
and `restore` revokes the device. The same holds for 0.3.0 if the ledger was adopted, or if neither it nor the restored backup had the reinstatement, and for a reinstatement by the first build of 0.4.0 from before a recovery.

## Tests

`tests/revocation_model.rs` in the aggregator runs seeded sequences of commands, backups, snapshots, rollbacks, restores, migrations and recoveries against a list of all commands.
