# `backup --prune` deleted retained results after a short outage

**Found by.** A model-run test of restores, on real processes.

**How it showed.** etcd had no quorum for the first 9 s of the command. It exited with 0, and had deleted every result of the epoch before
the last recovery.

**Cause.** Commands shared the start-up code of a node, which ignores an unreachable ledger. The command stayed in epoch 0, later read a
head of epoch 1, and counted `retained_rounds` back through the gap.

**Fix.** A command fails if it cannot read the ledger, and `backup` fails if the epoch changes under it. The boundary comes from the ledger
(see [the retention record](added-aggregator-deletes-retained-results.md)).

**Test.** `absence::a_command_does_not_start_without_the_ledger`.
The test fails without the fix.

**Cost.** A command that starts during an outage must be repeated.
