# One aggregator with a drill's store URL halted the live task

**Found by.** A model-run test of wrong configurations.

**How it showed.** A live aggregator restarted with the URL of a drill's store. Every node halted, and after the recovery 1,000 receipts were in a gap.

**Cause.** A store of another ledger was still read. Its certificate of the drill's epoch became a witness that the live replicas lacked.

**Fix.** Such a store is read only at a location that the ledger has recorded, or if the ledger has recorded none. A reverted deployment finds its own later stores there, and still halts. At a new location, a store of another epoch
counts as another ledger's even with the same ledger id, since a drill on a file copy of etcd has that id. `restore` read such a store too, and now refuses it first.

**A wrong first version** also applied this to the task's own earlier epochs. A model-run test showed that a recovery then refused an added or late store. Now only an epoch that the ledger's chain lacks counts,
which `a_store_of_an_earlier_epoch_is_used_at_an_unrecorded_location` tests.

**Test.** `the_stores_of_a_drill_halt_no_task_whose_ledger_has_not_recorded_them` in the aggregator's `tests/ledger_marks.rs`. It fails without the fix.
