# A power loss during an idle task's decision stopped every task's results

**Found by.** A model-run test of real processes, which paused them step by step.

**How it showed.** The replicas held a lock on an idle task's abort, and had voted in a later ballot, when every host lost power. 1,100 devices then confirmed a busy task, but its round had no outcome until `onesum confirm`.

**Cause.** A proposer must complete a lock before its own command. In a later ballot that takes new votes, and it asked for those only from replicas that were [confirmed in the locked command's task](reboot-during-a-decision.md).
No device confirms an idle task. Release 0.5.0 has the same rule, so this is older than groups of commands.

**Fix.** A vote for a locked command has no such condition. An honest aggregator obtained the lock's votes under it, and a lock of the latest ballot was always completed without it.
The unconfirmed task's next command still waits, and so does its finalizer.

**Cost.** After a revert to a snapshot that has a lock, the locked command can be decided before any confirmation, in whichever ballot the snapshot is. Before, that held only in the lock's own ballot.

**Test.** `a_lock_of_an_unconfirmed_task_is_completed_and_its_next_command_waits` in `crates/onesum-quorum/tests/quorum/tasks.rs`.
