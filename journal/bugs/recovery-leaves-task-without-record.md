# A recovery kept a reshaped task in the log, but dropped its first spec

**Found by.** A model-run test of the operator's tools, on real processes. No release had the bug.

**Symptom.** A delegate created and reshaped a task after the last backup, and every disk was lost. That delegate had since lost its history, or been given a narrower name prefix. After the recovery, the task was in no list, its name stayed taken, its receipts got no abort, and each new replica stayed `repairing`.

**Cause.** The base of the recovery came from a delegate's history, and had every task. But that history supplied only the records under the delegate's current prefix, since no signature covers a record. The log forgets a task's first spec after a reshape.

**Fix.** Any delegate's history also supplies the first spec of each reshaped task of the base. The task's id binds that spec, so it needs no trust. The log gives the rest.

**Test.** `test_a_recovery_takes_a_reshaped_task_s_first_spec_from_any_delegate` in `tests/system/test_task_history.py`.
