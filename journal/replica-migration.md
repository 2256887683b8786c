# Migrating a replica's state

`first_round` comes from the trust file, and decides each round's version. If it is too early, or changes later, the same voting keys
could decide one round number in both versions.

| Option | Result |
|---|---|
| Seal under the version 2 task's digest | A changed `first_round` looks like a corrupt state. All four replicas start empty, and the log does not name the cause. |
| Let `onesum migrate` seal the states again | It would need all four platform secrets on one host. |
| Keep the version 1 sealing key, and put the task's digest in the plaintext | Chosen. A mismatch is authentic, so the replica exits with both values and keeps its state. |

A version 1 replica votes only in its next round, so its state migrates only if that round precedes `first_round`. A certificate
for a later round has three voters, all of which refuse to start. Two migrations cannot both have a quorum, because a state is
bound before its first reply, and catch-up needs two peers of the same task.

A version 1 state is not bound to its file. So restoring backups of the version 1 states is a rollback of all replicas, and stays undetectable.

## Aborts for lost storage

They needed no release decision, so a key could leave before or after an abort that showed none. They now follow the decision and
name its set; with the old rule, both abort scenarios of the model check fail. Version 1 rounds keep the old rule: their format
cannot name a set, and split version 1 votes can leave the release undecidable.

Release 0.3.0 replaced the pinned votes: no version 1 round is left to decide, so such a state keeps only its last outcome, and the replicas
[generate a ratchet](ratchet-generation.md) that no backup holds. The sealing key now depends on the root secret alone, since an epoch may change any parameter.
