# A snapshot from before a recovery superseded the marks

**Found by** a model-run test of the operator's commands.

**How it showed.** A snapshot with generation 1 was restored into an epoch whose ledger had generation 0. `restore` took it for the task's,
and a later revocation was lost unnoticed.

**Cause.** A mark of a lower generation is ignored, and a ledger kept its generation when it entered an epoch.

**Fix.** Every ledger enters an epoch with generation 0.

**Test.** `snapshot_of_an_earlier_epoch_does_not_supersede_the_marks` in `tests/service/histories.rs`.

**Cost.** None.
