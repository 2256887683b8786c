# After the restore of an old snapshot with many models, no aggregator started

**Found by** a model-run test of the core.

**How it showed.** The trainer assigned 60 rounds ahead, and a snapshot of round 1 was restored in round 119. `restore` succeeded. Every node then repeated "135 conditions and operations exceed the limit of 127".

**Cause.** The transaction that takes the replicas' outcome deleted each finished round's model with its own operation. The snapshot had 60 of them, and the marks had brought back 60 more.
[The earlier fix](restore-fails-with-many-models.md) bounded only the writes.

**Fix.** An outcome deletes at most 63 such records, and the next outcomes delete the rest. A finished round's record is its true assignment, so it does no harm meanwhile.

**Rejected.** Deleting them before the outcome: the marks would write them back.

**Test.** `a_restored_ledger_with_models_of_many_finished_rounds_catches_up` in the aggregator's `tests/ledger_marks.rs`.

**Cost.** None.
