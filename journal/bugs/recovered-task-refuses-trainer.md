# In a recovered task, a restart without etcd ended the trainer

**Found by.** A model-run test of the documented trainer under a restart of all nodes.

**Symptom.** A valid model assignment got the final `invalid_signature`, in any task that had ever been recovered.

**Cause.** An aggregator that starts without its ledger knows only epoch 0. It compared the assignment's epoch with that before it checked the ledger, so "unknown" became "another task".
The client had the same mistake: it kept that refusal if it could not fetch the epochs.

**Fix.** The aggregator refuses an assignment of another epoch only after it has read and checked its ledger. The client reports the failure of its fetch.

**Tests.** `only_a_node_that_reads_its_ledger_refuses_an_assignment_of_another_epoch` and `a_trainer_that_cannot_fetch_the_epochs_reports_an_outage`; both failed without the fix.
The finder's script passes once it restarts the aggregators as a supervisor does, since they exit on reading the later epoch.
