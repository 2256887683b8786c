# A recovery cannot serve a reshaped task whose first spec is lost (open)

**Found by.** A run of new seeds of the deterministic simulation, as seed 5009764 of `576f98dd`.

**How it showed.** After the loss of every disk and a recovery, the receipts of one task got "no such route" instead of a public abort.

**Cause.** The simulation wipes and restarts a replica in no time. Four calls that were in flight reached the empty replicas 3 to 8 ms later, and gave them the latest state, without any mark.
The recovery continued that state. It had a task that a client without a history had created and reshaped since the backup, so no disk had the task's first spec. The aggregators logged that it was lost.

**Change of the simulation.** The fault wipes the replicas again once the aggregators' calls have ended. No check changed, and the seed then passed. The simulation no longer reaches the bug through this fault.

**On real processes.** The bug is open, and needs no race:

1. After the last backup, a delegate creates and reshapes a task, and a device gets a receipt for it.
2. Every replica restarts with an empty disk while an aggregator runs. The aggregator gives them the latest state before it reports that they are no members.
3. The ledger and the stores are lost. The operator restores the backup and runs `recover --without-delegate`.

The check of the receipt then got "no such route", and the aggregator logged that the task's first spec is lost, in six runs of six.
With the aggregator stopped before step 2, the receipt got its public abort in all six. With `--delegate-history` in step 3, it got it too, in one run.

**Not tried.** A fix, and other sources of the state without the first spec, such as stores that keep `log-states` but have lost the task's records.

**Test.** `test_a_receipt_gets_a_public_abort_if_only_erased_replicas_receive_its_task` in `tests/system/test_lost_first_spec.py`, which is expected to fail.
