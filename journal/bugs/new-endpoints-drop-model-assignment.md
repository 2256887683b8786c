# A snapshot at new endpoints lost a model assignment

**Found by.** A model-run test of [the fix for copies of etcd](copied-etcd-aborts-live-round.md), which introduced it.

**How it showed.** etcd was restored from before an assignment, and the aggregators reached it under new URLs. They became ready without the acknowledged model.

**Cause.** The admission of new endpoints raised the generation at once, and the models of a mark do not count for a later generation.

**Fix.** It first writes back what the marks hold, as any start does. A node also reads the ledger again after its admission: with the old generation in its view, it took the raise for a rollback, and exited.

**Test.** `ledger_copies::model_assignment_survives_a_restore_of_etcd_at_new_endpoints`.
