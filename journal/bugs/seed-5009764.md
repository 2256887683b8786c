# The simulation's loss of every disk left the replicas their state

**Found by.** A run of new seeds of the deterministic simulation, as seed 5009764 of `576f98dd`.

**How it showed.** After the loss of every disk and a recovery, the receipts of one task got "no such route" instead of a public abort.

**Cause.** The simulation wipes and restarts a replica in no time. Four calls that were in flight reached the empty replicas 3 to 8 ms later, and gave them the latest state, without any mark.
The recovery continued that state. It had a task that a client without a history had created and reshaped since the backup, so no disk had the task's first spec. The aggregators logged that it was lost.

**Fix.** The fault wipes the replicas again once the aggregators' calls have ended. No check changed.

**What remains.** A recovery from a state with a reshaped task whose first spec no mark, record, backup or history has still cannot serve that task. Each of the state's sources normally also holds those specs.
Real processes might separate them as this seed did: every replica returns empty while the aggregators run, and the ledger and the stores are lost before the next mark. That was not tried, and the simulation no longer reaches it through this fault.

**Test.** The seed itself, which passed with this change.
